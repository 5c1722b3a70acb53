package tessera.board;

/** Gives the tests of other packages a server on which no board has been created. */
public final class EmptyBoardTable {
  private EmptyBoardTable() {}

  public static BoardTable create() {
    return new ScriptedReplica().boards;
  }
}
