# Reads of several large boards were refused too soon, and for a false reason

**Found by** an independent test of [the shared room for copies](lanes-each-take-the-whole-heap.md), which had caused most of this.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A server without the replicas refused boards that took half of its room. | Every arriving answer counted twice, for the moment at which it is joined. | Only the answer that is being joined counts twice. |
| The refusal said that a board had not answered in time. | After a refusal of the copy, the next member was asked. The fence had passed there, and that answer replaced the refusal. | `RequestForwarder` keeps the refusal. |
| With one lane, each kind of copy had the whole room. | A count took one lane for one user, and returned its own part as the total. | That shortcut is gone. |
| A flood of reads of single boards left no room for a read of several. | Each lane's queues and cache drew on the room, and a cut has no overdraft. | The copies for readers and watchers of single boards share a quarter of the room. |
| Large reads on different lanes each got a part of the room, and all failed. | They took turns only within a lane, and only after their copies had been made. | They take turns over all lanes, and by the boards' last sizes before any copy is made (`CutRoom`). |
| A paused server kept the room of an answer that a server of `4ee577bd` had dropped. | It relied on a message that such a sender does not send. | An answer loses its room after 15 s without a frame. |

**Test.** `CopyShortageTest` runs each shortage with one lane and with eight. See also `SingleLaneCopyRoomTest`, `MultiBoardReadTest` and `RpcStreamsTest.aMessageLosesItsRoomOnlyIfNoMoreOfItArrives`.

**Cost.** Fewer reads of large single boards run at once on a small heap. A server with one lane refuses what it used to overfill its heap with. An answer of over 2 MiB is refused if its stream carries less than 64 KiB in 15 s. No format changes.

**What is left.** On real servers with 700 MB, all 20 reads of three full boards were served during a flood. A member with eight lanes refused 3 of 5 reads of eight full boards as `overloaded`, and one with a single lane none. The likely cause is that lanes serialize at the same moment, and that a copy between two lanes counts on both.
One of five such reads through a server without the boards was still refused as not answered in time, which was not explained.
