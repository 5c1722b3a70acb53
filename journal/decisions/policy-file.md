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
