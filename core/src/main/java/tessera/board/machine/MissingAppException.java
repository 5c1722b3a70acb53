package tessera.board.machine;

/** Thrown when a board needs an app that this server has not loaded. The server has to stop. */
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
