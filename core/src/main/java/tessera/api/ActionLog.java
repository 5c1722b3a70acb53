package tessera.api;

import java.util.function.Consumer;

/** Records in the audit log what a server does without a client's request. */
public interface ActionLog {
  /** The log of a server that keeps no audit log. */
  ActionLog NONE = (action, target, ended, proceed) -> proceed.accept(ended);

  String EXPIRE = "expire";
  String GIVE_UP = "give-up-last-write";

  /**
   * Calls {@code proceed} once the record is durable. The action gives its answer to the callback
   * that it gets, which passes it on to {@code ended}. Without a record, that gets a refusal.
   */
  void record(
      String action, String target, Consumer<Answer> ended, Consumer<Consumer<Answer>> proceed);

  /** Returns the first lane's log, for use on the thread of the lane that asks. */
  static ActionLog ofFirst(Siblings<ActionLog> lanes) {
    return (action, target, ended, proceed) -> {
      Consumer<Answer> endedHere = lanes.callbackFrom(0, ended);
      Consumer<Consumer<Answer>> proceedHere =
          lanes.callbackFrom(
              0, finish -> proceed.accept(given -> lanes.tell(0, unused -> finish.accept(given))));
      lanes.tell(0, log -> log.record(action, target, endedHere, proceedHere));
    };
  }
}
