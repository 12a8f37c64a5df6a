# The commands weakened a write's protection

Found by an independent model-run test of the clients.

## How it showed

`zephyr put --request-id` that was repeated after 50 s overwrote a later write. A repeated `--if-version` and an empty `--request-id` were accepted, and `--size 0100` stored 64.

## Cause

Each invocation chose a new `first_sent_at`. pflag keeps the last value of a flag, and parses integers with base 0.

## Fix

`--request-id` needs `--first-sent-at`, as in the API. No default date can work, because the command cannot know when the first attempt was. Repeated conditions, IDs and metadata names are refused. No integer flag of any command is octal any more, which also affected `restore --number 00000010`.

## Cost

A script that passes `--request-id` alone exits with 2 until it adds the date.

## Tests

`TestWriteCommandsRefuseFlagsThatWeakenTheWrite`, `TestLeadingZerosDoNotMakeAFlagOctal`.
