package simulation

func init() { mutants = append(mutants, rebuildMutants...) }

// rebuildMutants remove the rules of "zephyr rebuild".
var rebuildMutants = []mutant{
	{"rebuild-beside-a-majority", scenariosPackage, replace("control/rebuild", "!s.hasController && !s.hasMajority(s.cell)", "!s.hasController")},
	{"rebuild-reuses-its-epoch", scenariosPackage, replace("store", "fence.GetEpoch() <= last", "fence.GetEpoch() < last")},
	{"rebuild-creates-an-earlier-epoch", scenariosPackage, replace("store", "fenced != routing.GetEpoch(d) || fenced == 0", "fenced == 0")},
	{"rebuild-leaves-no-id-gap", scenariosPackage, replace("control/rebuild", "p.fence.LastIssuedId = gapEndID", "p.fence.LastIssuedId = s.lastIssuedID")},
	{"rebuild-ignores-old-leases", scenariosPackage, replace("control/controller", "membership.HasLeasesOfEarlierEpoch = true", "")},
	{"rebuild-restarts-roster-versions", scenariosPackage, replace("control/controller", "membership.Version, membership.LastRegistrationId = uint64(s.Epoch)<<counterEpochShift,", "membership.Version, membership.LastRegistrationId = 0,")},
	{"rebuild-restarts-cell-versions", scenariosPackage, replace("control/controller", "uint64(c.getEpoch())<<cellEpochShift | ", "")},
	{"rebuild-forgets-recoveries", scenariosPackage, replace("control/rebuild", "record.ForeignRecoveries = s.listRecoveries()", "")},
	{"rebuild-forgets-settings", scenariosPackage, replace("control/rebuild", "Settings: s.settings, ", "")},
	{"rebuild-declares-no-loss", scenariosPackage, replace("control/rebuild", "for _, lost := range p.listLosses() {", "for _, lost := range p.listLosses()[:0] {")},
	{"rebuild-root-takes-no-upload", scenariosPackage, replace("control/controller", "c.updateDirectory(upload.Page);", "c.updateDirectory(nil);")},
	{"rebuild-root-takes-no-descriptor", scenariosPackage, replace("control/controller", "report.Spans = c.listMissingSpans()", "")},
	{"rebuild-root-awaits-no-cell", scenariosPackage, replace("control/controller", "!c.hasUploaded(cell.Id) && !c.isCellLost(cell.Id)", "!c.hasUploaded(cell.Id) && !c.isCellLost(cell.Id) && false")},
	{"rebuild-root-takes-no-settings", scenariosPackage, replace("control/controller", "c.commitSettings(upload.Settings.CloneVT())", "")},
	{"rebuild-root-assigns-no-lost-keys", scenariosPackage, replace("control/controller", "c.assignRemainingKeys()\n", "\n")},
	{"rebuild-follows-no-join-address", scenariosPackage, replace("store", "slices.Concat(q.config.JoinAddresses, ", "slices.Concat(")},
	{"rebuild-hears-of-no-later-store", scenariosPackage, replace("control/member", "\tl.queryStores()\n", "")},
	{"rebuild-hears-of-no-migrated-root", scenariosPackage, replace("control/controller", "report.StoreAddresses = c.members.listStoreAddresses()", "")},
	{"rebuild-undoes-a-replacement", scenariosPackage, replace("control/controller", "isRebuilt && routing.IsReplaced(record)", "false")},
	{"drain-strands-a-store", scenariosPackage, replace("control/controller", "2*len(leftIDs) > routing.PositionHolderCount", "false")},
	{"rebuild-ignores-live-stores", scenariosPackage, replace("control/rebuild", "cmp.Or(p.checkAnswers(), p.chooseVoters())", "cmp.Or(p.chooseVoters())")},
	{"recovery-trusts-the-survivors-cells", scenariosPackage, replace("control/controller", "hasOriginalRoot || len(clusterCells) > 0", "hasOriginalRoot || len(clusterCells) >= 0")},
	{"rebuild-fence-omitted-by-cells", scenariosPackage, replace("control/controller", "c.term.LearnEpochs(epochs)", "")},
	{"rebuild-fence-omitted-by-voters", scenariosPackage, replace("store", "h.recovery.IsDiskVerified(), SystemEpochs: h.controllers.epochs,", "h.recovery.IsDiskVerified(),")},
	{"rebuild-fence-omitted-by-holders", scenariosPackage, replace("store/recovery", "p.config.LearnEpochs(response.SystemEpochs)", "")},
	{"rebuild-fence-omitted-by-witnesses", scenariosPackage, replace("witness", "response.SystemEpochs = n.identity.Get().SystemEpochs", "")},
	{"rebuild-fence-omitted-by-heartbeats", scenariosPackage, replace("store", "s.rebuilder.learnEpochs(body.Control.GetSystemEpochs())", "")},
	{"rebuild-fence-keeps-controller", scenariosPackage, replace("store", "h.stop(hosted.leader)", "")},
}
