package simulation

const placementPackage = "internal/control/placement"

func init() { mutants = append(mutants, placementMutants...) }

// placementMutants let the loss of one machine or zone stop a range, hide that it would, or copy data without need.
var placementMutants = []mutant{
	{"zone-has-no-limit", placementPackage, replace("control/placement", "if inZone >= limits.perZone {", "if false {")},
	{"machine-has-no-limit", placementPackage, replace("control/placement", "if onMachine >= limits.perMachine {", "if false {")},
	{"outage-relaxes-the-limits", placementPackage, replace("control/placement", "for _, n := range pool.all {", "for _, n := range pool.live {")},
	{"balancing-ignores-domains", placementPackage, replace("control/placement:keepsSpread", "return p.getConflicts(", "return true || p.getConflicts(")},
	{"joint-configuration-is-never-at-risk", placementPackage, replace("control/placement", "{r.Stores, r.OldStores, r.Witnesses}", "{r.Stores, r.Witnesses}")},
	{"revoked-witness-leaves-its-zone", cellControllerPackage, replace("control/controller", "&& !l.hasSuccessor(record.Node) && hasStoreInZone {", "&& !l.hasSuccessor(record.Node) && hasStoreInZone && false {")},
	{"zone-is-repaired-like-a-store", cellControllerPackage, replace("control/controller", "case n.state == placement.Dead && n.isRepairDelayed", "case false && n.isRepairDelayed")},
	{"load-moves-below-capacity", placementPackage, replace("control/placement", "return b.getUtilization() > b.utilizationLimit", "return true")},
	{"cold-copies-delay-hot-ranges", placementPackage, replace("control/placement", "cost = n.reliefCopyCost", "cost *= 2")},
	{"bytes-of-a-flood-displace-others", placementPackage, replace("control/placement", "recentBytesPerWriteRate = 48 << 10", "recentBytesPerWriteRate = 0")},
	{"last-node-of-a-zone-is-drained", cellControllerPackage, replace("control/controller", "requiredCount, nil, nil)) < requiredCount {", "requiredCount, nil, nil)) < 0 {")},
}
