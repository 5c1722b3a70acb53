package tessera.app;

/** An app whose states can be exchanged with spreadsheets. Any thread may call these methods. */
public interface TabularApp extends App {
  /** Writes a state as CSV, in which no cell would run as a formula. */
  String toCsv(byte[] stateJson);

  /**
   * Returns the JSON of a state in which the table's rows have replaced those of this one.
   *
   * @throws BadInputException if that is no valid state. The message names the row
   */
  byte[] withCsv(byte[] stateJson, String csv);
}
