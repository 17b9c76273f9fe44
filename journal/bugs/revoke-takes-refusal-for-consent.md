# `token revoke` took any refusal for a confirmation

**How it showed.** Two of five nodes were cut off together. An admin revoked a stolen token with a new one, which those two did not know. `revoke` succeeded, and the stolen token went on writing.

**Cause.** A refusal counted as proof that the caller had revoked its own token. By reading there were three more holes: a node that had yet to hear of the
token's creation confirmed by lacking it, the nodes to ask came from one seed that could be behind, and an interrupt ended the wait with success.

**Fix.** `PutToken` answers with the change's version in the directory, the nodes as of after it, and whether the token was the caller's own. A node confirms by
going by that version. A refusal counts only for the caller's own token, from a node that accepted it a moment before. If any node is silent, `revoke` waits out
its trust from the others' confirmation, and then asks them all again.

**Test.** `TestARevocationSucceedsOnlyWhenNoNodeCanAcceptTheToken`.

**Cost.** The admin API's `PutToken` and `ListTokens` have new fields, so the command line must be of the nodes' release. A node that needs over 2 s to confirm makes `revoke` take 8 s.

**Found by.** An independent review.
