package tessera.client;

import org.jspecify.annotations.Nullable;

/** One read of a board, which never gives a state older than what its session has shown. */
final class BoardRead implements Query.Question {
  /** Stands for a default read. */
  static final long CURRENT = Long.MIN_VALUE;

  private final SeenSeqs seen;
  private final String board;
  private final String fields;

  /** Whether the caller has asked for a default read, and so awaits the end of a doubt. */
  private final boolean isDefault;

  private long atLeast;
  private long ticket;
  private @Nullable ReadInDoubt inDoubt;

  /** The fields, if there are any, begin with a comma. */
  BoardRead(SeenSeqs seen, String board, long atLeast, String fields) {
    this.seen = seen;
    this.board = board;
    this.atLeast = atLeast;
    this.fields = fields;
    this.isDefault = atLeast == CURRENT;
  }

  /** From now on, no single replica is believed. */
  void requireMajority() {
    atLeast = CURRENT;
  }

  @Override
  public void onSetback(ServerMessage setback) {
    if (!isDefault && setback.reason.equals(Query.IN_DOUBT)) {
      inDoubt = new ReadInDoubt();
    } else if (!setback.reason.equals(ServerLink.UNREACHABLE)) {
      inDoubt = null;
    }
  }

  @Override
  public boolean staysWithServer() {
    return inDoubt != null;
  }

  @Override
  public void ask(Environment.Connection connection, long ref) {
    String common =
        (",\"ref\":" + ref + ",\"timeoutMs\":" + RetryingRequest.ATTEMPT_MILLIS)
            + (",\"board\":\"" + board + '"');
    if (inDoubt != null) {
      connection.send('{' + inDoubt.nextOn(connection) + common + '}');
      return;
    }
    SeenSeqs.Mark mark = seen.markOf(board);
    ticket = mark.shown.ticket();
    if (!seen.knows(board) || mark.shown.needsMajority()) {
      atLeast = CURRENT;
    }
    long least = Math.max(atLeast, mark.seq());
    connection.send(
        ("{\"type\":\"read\"" + common + fields)
            + (atLeast == CURRENT
                ? ""
                : ",\"atLeast\":" + least + Queries.eraField(mark.presentEraOf(least)))
            + '}');
  }

  /** Notes a final answer. If that may be too old, it returns false, and is to be asked again. */
  @Override
  public boolean accepts(ServerMessage answer) {
    if (inDoubt != null && !(inDoubt.hasMetMajority() && answer.status.equals("ok"))) {
      inDoubt = inDoubt.advance(answer) ? inDoubt : null;
      return false;
    }
    SeenSeqs.Mark mark = seen.markOf(board);
    boolean mayBeOld =
        answer.status.equals("ok")
            ? !mark.shown.admits(answer)
            : answer.isDeleted && !mark.isEmpty();
    if (atLeast != CURRENT && mayBeOld) {
      atLeast = CURRENT;
      return false;
    }
    if (answer.status.equals("ok")) {
      mark.onState(answer);
      if (atLeast == CURRENT && inDoubt == null) {
        mark.shown.onCurrentState(answer, ticket);
      }
    } else if (answer.isDeleted) {
      mark.shown.onUnnumbered();
    }
    return true;
  }
}
