package simulation

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// ChangeSetting sets or resets a cluster-wide setting.
func (o *Operator) ChangeSetting(change *zephyrv1.ChangeSettingRequest, done func(reply *wire.Message)) {
	o.controllers.Call(&wire.Control{Body: &wire.Control_ChangeSetting{ChangeSetting: change}}, operatorTimeout, done)
}

// ChangeLimit sets or removes an account's limit.
func (o *Operator) ChangeLimit(change *zephyrv1.ChangeLimitRequest, done func(reply *wire.Message)) {
	o.controllers.Call(&wire.Control{Body: &wire.Control_ChangeLimit{ChangeLimit: change}}, operatorTimeout, done)
}
