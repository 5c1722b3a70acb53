# Using the nearest member

**Decision:** the Java client measures its distance to servers, a forwarding server goes by zones, and the token follows the editors.

## The problem

With three zones 80 ms apart, any member can confirm an edit in one round trip. The Java client and forwarding servers went to the sequencer, which is in another zone two times in three, and so took two. A move took 4.2 to 6.2.

## The options

| For | Option | Verdict |
| --- | --- | --- |
| the client | A setting that names its zone | Not built. Existing programs would gain nothing, and a far port is in no zone. |
| | Ping one server of each zone, at intervals | Not built. Every client would pay, although most are beside their servers. |
| | Time the TCP connection | Not built. It ignores load, but a proxy makes it zero. |
| | Ping a board's members, but only after a slow handshake | Chosen. A client beside its servers opens no further connection. |
| a forwarder | Always prefer its own zone | Not built. Between near zones that adds a hop and datagrams to every step of a move. |
| | Compare the links' round trips | Not built. In a large fleet it has no link to most members, and would have to ping them all. |
| | Prefer its own zone if the sequencer's is far | Chosen. One near server makes its zone near, so an overload cannot make it seem far. |

Both keep only the quickest round trip that they have seen. The client's first version kept the latest, with which an overloaded sequencer would have driven its clients to followers, where an edit costs more.

Among three equally distant members the token's place does not matter. It does if a majority is near the editors: in `FarZonesTest` an edit then falls from one round trip to under a fifth.
The token moves after eight messages and five seconds in which only far members have sent. It stays for as long as it is used and the roster's first server sends nothing, or editors in two other zones would pass it back and forth.

## What is left

The first edit through a server that is no member takes two round trips after a second's pause, because that server first makes sure that the member has a majority. It took four at first, since the forwarder preferred any member that it already knew to be alive.
The answer names the near member, so a client that follows hints pays that once.
