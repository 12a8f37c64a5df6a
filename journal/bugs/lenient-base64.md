# Lenient base64 merged different values

An independent model-run test imported the locations `disk7/0042` and `disk7/0043` as plain text. Both are valid to a
lenient base64 decoder, which drops the four unused bits of the last character, so both became one value.

The importer was not the only place. `protojson` decodes as leniently, so the JSON API did the same to a put's `checksum`
and `location`, and to every other bytes field. The importer also stripped any number of `=`, so `abcd` and `abcd=` were one value.
The commands are not affected: `--location` takes the text itself, and `--checksum` takes hex.

Both now decode through `strictbase64`, which accepts only what an encoder can produce. `protojson` has no option for that,
so the API walks each accepted request once more beside its descriptor. That walk replaces the earlier check for `null`,
which saw only the top level. Gets and listings skip it.

Plain text that happens to be canonical base64, such as any 32 hex digits, cannot be told from an encoded value. It is stored
as the bytes that it encodes, and the JSON API returns the same text, so nothing is lost.

Tests: `FuzzOnlyEncodingsAreAccepted`, `TestBadLineNamesItsCause`, `TestJSONNeverDropsAFieldOfAWrite` and `TestJSONValuesAreCheckedAtAnyDepth`.
