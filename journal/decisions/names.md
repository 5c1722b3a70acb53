# Showing people's names in place of an identity provider's subjects

**Decision:** A client's id ends with the `name` in its token, and the gateway refuses any other name there. **Commit:**
"page: sign in by OpenID Connect, and show people's names". **Status:** still holds.

**The problem.** A provider's subjects look like `00u1f3a9`, and the history showed those. A planner must see the name of a colleague who
went home hours ago, and nobody may appear under a name that is not theirs. Nothing here was measured; these are the options as we weighed them.

| option | why not |
| --- | --- |
| Make the name the subject, or part of it. | Outcomes are remembered by subject. An edit that is resent after its author was renamed would be applied twice. |
| Send names in presence, and remember them in the browser. | It knows only the colleagues that this browser has met, and nobody checks them. |
| Keep a replicated table of names. | It needs a group, rights of its own, and a write at every sign-in that can fail. It would be the right choice if names had to be erased. |
| Add a field to every edit. | It changes the log's format, the wire and the backups, for all users. |
| Put the name in `client`, and check it at the gateway. | **Chosen.** The id is already in every edit, hold and presence event, and in the history. |

**The costs.** A name is cut to 34 characters, and with its padding it makes each of that user's log entries up to 74 characters longer. Other clients pay nothing.
An edit keeps the name that its author had then. If a user is renamed while an edit is unanswered, its resend is refused, and one in doubt [ends as `unknown`](../bugs/renamed-while-an-edit-is-unanswered.md) unless a watch or the history shows it. The Java client sends no name.

**Renewing tokens.** All tabs share one refresh token, and use it under a Web Lock. With a token for each tab, a duplicated tab would hold a copy,
and a provider that rotates them would end both sign-ins at the first reuse.

**A wrong guess.** The client seemed to renew tokens already. It scheduled a renewal from the answer to a `hello`, so the fleet page, which opens no board and so
no socket, let its token expire. The test against a real provider found that. The client now presents each new token to a server.

**Another wrong guess.** The name first followed a marker, `;name=`, within the 64 characters. But the contract allows any 64 characters, so that refused lawful
edits. The name now follows those characters, where the contract allows nothing.
