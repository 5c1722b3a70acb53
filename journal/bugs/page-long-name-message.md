# A long name got the server's raw message, which stayed

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** A name of 37 Cyrillic letters failed with a message about "ops/0/set/vessel". "That edit was not saved" stayed after a shorter name was saved.

**Cause.** The fields counted characters, and the servers count bytes.

**Fix.** Both forms check the bytes of every text, say how much to cut, and send nothing until it fits. Fields for values no longer cut pasted text short.

**Cost.** The page repeats three limits of the API.

**Test.** The last test of `web/board/e2e/forms.spec.ts`.
