# A token expires by the later of two clocks

**Decision.** A server checks a token against the later of its own clock and the time that most servers in its reach have reached (`FleetTimeFollower`). This holds.

A server whose clock was an hour slow accepted expired tokens for that hour. With the fix, a real server under such a clock answered 401 two seconds after a token's end.

| Option | Verdict |
| --- | --- |
| The latest clock that is heard. | One fast clock would end every token on every server. |
| The majority's clock alone. | A slow majority would revive tokens on a server whose clock is right. |
| The later of the server's and the majority's. | Chosen. It errs only towards refusing. |

The reading runs on with the monotonic clock, so a wall clock that steps back opens no window, and a server that is cut off keeps its last reading. The price is that it also keeps a wrong one: if most clocks were ahead and their servers then fail, the survivor refuses short-lived tokens until it restarts. Its message names the cause.

The same work made the provider's keys independent of each other (`KeySets`). One entry that the library could not parse used to fail the whole set, which left withdrawn keys in force.
