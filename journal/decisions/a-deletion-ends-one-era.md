# A deletion ends one era

## The problem

The directory recorded a deletion by group, but an operator deletes what one side shows. After a mistaken loss, four bugs ended confirmed edits of the other side. The random runs missed them, because their rival sides never deleted a board.

## Options

| Option | Why not, or why |
| --- | --- |
| Let only a replica expire whose own log has the seal. | It needs no new field. But every server that was down during an ordinary deletion would bring the board back as a kept copy. It is the rule for deletions from before format 12. |
| Record the board's last `seq`. | A replica that restarts alone does not know its own, and an earlier era has lower numbers although it has other edits. |
| Record the era that was sealed. | Chosen. An era has one order, so its seal follows everything that it has confirmed. A replica of that era can only be behind. |

A write-off, and the deletion of a board that was still being founded, seal nothing and record no era.

## The dry run

Applying the offers to a copy of the directory would need all of the adopted server's deletions, which may be a million. Instead the server reports, for each replica, the era of its unsealed edits, and the dry run and the server call the same function on it (`OrphanFate`).
An offered deletion can end only an era that has closed itself, so it cannot touch a board that works. That one effect is not announced.

The random runs now compare each adoption with its dry run. They first compared server by server, and one seed failed: a replica without edits caught up from another that was adopted with it, and became a second copy of edits that had been announced. They now compare by board.
