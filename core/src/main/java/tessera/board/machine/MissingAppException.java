package tessera.board.machine;

/** This server has met a board whose app it lacks, and has to stop. */
public final class MissingAppException extends IllegalStateException {
  MissingAppException(String app) {
    super(advice(app));
  }

  public static String advice(String app) {
    return "a board was made with the app "
        + app
        + ", which this server lacks; add --app with that very jar, beside any newer one";
  }
}
