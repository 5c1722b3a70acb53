package tessera.torture.check;

/**
 * The checked promises, under the names that {@code testing/torture/promises.md} and the report
 * use.
 */
enum Promise {
  DURABLE("a confirmed edit is never lost"),
  ONE_ORDER("everyone sees the same edit and hash at each seq"),
  VIEWS("views end at the same edit everywhere, and hold a majority"),
  ATOMIC("a multi-board edit is on all its boards or none"),
  NO_CYCLE("multi-board edits fit one order"),
  MINORITY("a minority side accepts no edit and serves no default read"),
  CATCH_UP("an old or empty disk does not make a majority"),
  FRESH_READS("a default read shows all that was confirmed or read before"),
  REAL_TIME("an edit follows all that was confirmed or read before it was sent"),
  AT_LEAST("an atLeast read is never older than asked"),
  WHOLE_MOVES("no cut, and no later default read, lacks half of a move"),
  PLAN("only lawful edits apply, and states are what the edits make"),
  HASH("equal states have equal hashes, and different ones differ"),
  REJECTIONS("a rejection's reason was true"),
  EXACTLY_ONCE("a resent edit applies once and keeps its outcome"),
  NO_EFFECT("only what was sent, and not turned away, is applied"),
  EXPIRY("expired and settled are said only when true, and stale edits never apply"),
  FOUNDING("a board is made once, and never denied afterwards"),
  WATCH("a watch has no gap, no repeat and no event after its end"),
  HISTORY("history gives the edits asked for"),
  HISTORY_END("an empty page of history means the end"),
  PENDING("pending lists real multi-board edits, and drains"),
  PENDING_TRUE("pending lists no edit that is already applied"),
  ANSWERS("answers have the contract's form, and bad requests get its errors"),
  ROSTERS("rosters come to rest as ordered, and pinned ones move only on order"),
  TOKEN("the token moves within a view, and only to a member"),
  DELETION("a deleted board decides nothing more, and every watcher is told"),
  ENDED("ended comes last, and only of a deletion or a move"),
  REMOVAL("a removed server that returns holds nothing, and stays removed"),
  UNSAFE("a command that is unsafe, or names nothing, is turned down"),
  STATUS("status names each stalled board, and whom it waits for"),
  VOUCH("a board that waits for the operator does so until a confirmed vouch"),
  BACKUP("a restored backup has all that was confirmed, and no half of a move"),
  OVERLOAD("an edit that was only ever refused as overloaded is never applied"),
  LONG_PAUSE("an edit that waited in a paused server's socket is not applied twice"),
  CLOCK_JUMPS("wrong clocks apply nothing twice, and all works a minute after they are right"),
  BOARD_LOSS("accept-loss loses only the edits that no survivor held"),
  DIRECTORY_LOSS("after accept-loss on the directory, every board is served, and is itself"),
  CUT_OFF("status and accept-loss through a cut-off server leave a healthy board alone"),
  REPLACED("a server that goes on after it was replaced forks no board"),
  PACED_WIPES("disks that are replaced as /readyz allows lose nothing, also amid drains"),
  STAND_INS("a zone that flaps, and a power cut beside it, lose nothing and need no operator"),
  FULL_DISK("full disks lose nothing, and servers recover when there is room"),
  SMALL_HEAP("large boards and hostile clients on small heaps lose nothing"),
  PAST("past states, diffs and filtered histories are those of the confirmed edits"),
  GUARDS("ifSeq and revert act only at that seq, and keep their outcome"),
  FEED("a consumer of the feed misses and repeats nothing"),
  CATALOG("labels, deletions and undeletions hold, and lose nothing"),
  LISTING("a listing has every board as it was up to 5 s ago, or calls it unavailable"),
  SEARCH("a settled search shows a ship once"),
  POLICY("a revocation and a quota outlast faults, and strike nobody else"),
  ERAS("a seq or a cursor from before a loss is not taken for a later one"),
  RECOVERY("no server dies, and everything works once faults stop"),
  COMPLETE("the record is whole enough to be judged"),
  ANSWER_TIME("every request is answered within 5 s or its timeoutMs"),
  REFUSAL_TIME("a minority side refuses within 2 s"),
  STALL_NOTICE("a watcher on a minority side is told within 5 s"),
  MAJORITY_WORKS("a majority takes edits again within 3 s of a fault"),
  REFUSALS_END("no healthy server with a majority refuses a board's edits for over 3 s"),
  CALM_DRAIN("no edit fails while a server is drained"),
  HAND_OVER("a server that is told to stop does so, and fails no edit"),
  CALM_ROTATION("no edit fails while the secret is rotated"),
  NO_DIRECTORY("without the directory, known boards work through every server"),
  VOUCH_WORKS("a board goes on once its disk is vouched for"),
  REVOKE_TIME("a revoked token is turned away within 2 s");

  final String words;

  Promise(String words) {
    this.words = words;
  }

  /** Whether an overloaded machine can break this promise even if the servers are correct. */
  boolean isTiming() {
    return compareTo(ANSWER_TIME) >= 0;
  }
}
