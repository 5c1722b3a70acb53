package tessera.client;

/** One read of a board, which never gives a state older than what its session has shown. */
final class BoardRead implements Query.Question {
  /** Stands for a default read. */
  static final long CURRENT = Long.MIN_VALUE;

  private final SeenSeqs seen;
  private final String board;
  private final String fields;
  private long atLeast;
  private long ticket;

  /** The fields, if there are any, begin with a comma. */
  BoardRead(SeenSeqs seen, String board, long atLeast, String fields) {
    this.seen = seen;
    this.board = board;
    this.atLeast = atLeast;
    this.fields = fields;
  }

  @Override
  public void ask(Environment.Connection connection, long ref) {
    SeenSeqs.Mark mark = seen.markOf(board);
    ticket = mark.shown.ticket();
    if (!seen.knows(board) || mark.shown.needsMajority()) {
      atLeast = CURRENT;
    }
    long least = Math.max(atLeast, mark.seq());
    connection.send(
        ("{\"type\":\"read\",\"ref\":" + ref + ",\"timeoutMs\":" + RetryingRequest.ATTEMPT_MILLIS)
            + (",\"board\":\"" + board + '"' + fields)
            + (atLeast == CURRENT
                ? ""
                : ",\"atLeast\":" + least + Queries.eraField(mark.presentEraOf(least)))
            + '}');
  }

  /** Notes a final answer. If that may be too old, it returns false, and is to be asked again. */
  @Override
  public boolean accepts(ServerMessage answer) {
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
      if (atLeast == CURRENT) {
        mark.shown.onCurrentState(answer, ticket);
      }
    } else if (answer.isDeleted) {
      mark.shown.onUnnumbered();
    }
    return true;
  }
}
