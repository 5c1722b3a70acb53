package tessera.board;

import java.util.Locale;

/** The rival ways to make a multi-board edit, for a comparison. All servers must choose alike. */
enum Scheme {
  /** One board decides, and all edits fit one order. */
  DECIDER,
  /** Every board votes at once and tells every other, and each counts the votes for itself. */
  SKEEN,
  /** One board decides, but only edits that share two boards are ordered. Cycles can form. */
  PAIRS;

  static final Scheme CHOSEN =
      valueOf(System.getProperty("tessera.multiBoard", "decider").toUpperCase(Locale.ROOT));
}
