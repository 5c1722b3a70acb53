package tessera.log;

import static tessera.log.Log.Namespace.HISTORY;

import java.util.List;

/**
 * The ledgers of {@link Log.Namespace#HISTORY} that belong to no group. What an image of the log
 * has of them is offered to the application, which erases whatever it has no use for.
 */
public final class SharedHistory {
  /** These have records that the application has yet to write elsewhere. */
  public static final List<Integer> UNWRITTEN = List.of(Integer.MIN_VALUE, Integer.MIN_VALUE + 1);

  /** This gets such records from images. */
  public static final int FOUND_AGAIN = Integer.MAX_VALUE - 1;

  /** The other ledgers below this number describe the histories of set-aside copies. */
  static final int END_OF_COPIES = Integer.MIN_VALUE / 2;

  private SharedHistory() {}

  /** Returns the number of the ledger that a set-aside copy's history has, if it has any. */
  public static int ledgerOfCopy(int copyNumber) {
    return Integer.MIN_VALUE + UNWRITTEN.size() + copyNumber;
  }

  public static void takeBack(Log log, Log image, FoundHistories histories) {
    for (int number : image.ledgers(HISTORY)) {
      Ledger source = image.ledger(HISTORY, number);
      if (UNWRITTEN.contains(number)) {
        Ledger found = log.ledger(HISTORY, FOUND_AGAIN);
        source.replay(unused -> {}, record -> found.append(found.lastIndex() + 1, record));
      } else if (number < END_OF_COPIES && histories.isOwnerless(source)) {
        Ledger target = log.ledger(HISTORY, number);
        if (target.state() == null || target.wasDamaged()) {
          histories.putBack(number, source);
        }
      }
    }
  }
}
