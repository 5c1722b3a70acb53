package tessera.group.api;

/**
 * How much of its former chain a forced chain has really kept. That is more than its {@link
 * Mandate} records if the survivors had logged entries that they had yet to deliver.
 *
 * @param progress the {@link Application#progress} just before the forced chain's first view
 * @param view the number of the view before that one, or 0 if it is not known
 */
public record Departure(long progress, long view) {
  public static final Departure UNKNOWN = new Departure(0, 0);
}
