# The policy file

Revoking one token used to mean rotating everyone's secret.

## Revocation

| Option | Verdict |
| --- | --- |
| Record revocations in the directory. | A stolen token would stay good while the directory has no majority, and on a server that is cut off. It also needs a new format. |
| Ask the identity provider about each token. | It puts the provider on every request's path, and does nothing for the cluster's own tokens. |
| **A file on each server.** | It works like the secret's file, through `FileWatcher` and `Tokens.onKeysChanged`. The operator must deliver it, and `tessera policy` shows whether that is done. |

A token is checked against the list only when its signature is, since any change replaces the cache of verified tokens. An edit therefore pays nothing.

`iat` counts in seconds. An operator who revokes a token and at once makes its successor would often have revoked that too, so the cluster's own tokens also carry `iatMs`. A provider's token from the same second counts as revoked, which errs on the safe side.

The file is read strictly, and a time in seconds is refused, because either mistake would silently leave a token valid. For the same reason `tessera policy` fails if every server keeps the same former policy beside a broken file.

## Quotas

Servers may hold different files for a while, so a quota must never decide an outcome in a board's state machine. `QuotaGuard` only refuses requests before they are multicast.

| Question | Choice |
| --- | --- |
| Who knows the use? | A keeper, from the survey of heads that the listing has anyway. Counters in the directory would cost a write for each change of size. |
| Does the keeper tell the servers, or do they ask? | They ask, with their own globs, so a keeper needs no policy and nothing is out of date after a restart. A server without a limit on bytes asks nothing. |
| Can a creation go by the last sums? | No: a script would make hundreds of boards within one period. It asks a keeper, which catches up with the directory first. That also tells a repeated `PUT` from a new one. |
| How is growth refused? | As when memory is short (`BoardAccount`), so edits that cannot enlarge a board pass, and a user's app is tried. |

A board that does not answer keeps its quota exceeded, or a failed server would lift it. The cost of the sums in a large fleet has not been measured.
