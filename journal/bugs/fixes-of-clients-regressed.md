# Three fixes broke what had worked

**Found by** independent reviews of those fixes, on real processes, before any was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a token, one reset connection left all 300 writes of a TypeScript program unknown. | `INFO` had come to wait for a second node's word on the token. Each call in doubt sent one, and they took a round trip each, in turn. | One verdict serves all the `INFO`s, `PING`s and `ECHO`s that had come before it was asked for. | `TestOneVerdictServesAllThePingsThatCameBeforeIt` |
| Behind a name with one silent address of three, half of new Python clients waited 4 s, and a tenth failed. | The addresses shared one deadline, and each connection drew afresh. | An address leaves half of the time to the rest, and one that has failed is tried last. | `test_a_silent_address_of_a_name_is_passed_over` |
| `--exact-keys` set `3/4` for the key `'3/4`. An interrupted import of 377cd68f with such a key could not go on. | An export had come to escape such keys. The same function told an import which cells are escaped, and so went into its record. | The import's function is as released. The new escapes count under an export's header, or where the cell would otherwise be refused. | `TestAKeyThatLooksLikeAnEscapedValueIsReadAsInFormat11` |
