package tessera.app;

import java.util.List;
import java.util.function.Supplier;

/** An app in whose boards calls can be found. A server uses this only for its built-in apps. */
public interface SearchingApp extends App {
  /**
   * What to look for. A call must meet each condition that is given.
   *
   * @param vessel the beginning of the vessel's name, in any case, or empty
   * @param field the name of one of the call's own fields, or empty
   * @param value what exactly that field must be
   */
  record Search(String vessel, String field, String value) {
    public boolean matchesVessel(String name) {
      return name.regionMatches(true, 0, vessel, 0, vessel.length());
    }

    /** A name may have colons too, so any colon of {@code field:value} can be the one after it. */
    public boolean matchesField(String name, String text) {
      return (name + ':' + text).equals(field + ':' + value);
    }

    /** Returns whether a field of this name has some text with which it matches. */
    public boolean mayName(String name) {
      return !field.isEmpty()
          && name.startsWith(field)
          && (field + ':' + value).startsWith(name + ':');
    }
  }

  /**
   * A call that was found.
   *
   * @param item a short name that tells it from the board's other calls
   * @param json writes it, which may take as much memory as its board. It is valid until the state
   *     changes
   */
  record Match(String item, Supplier<byte[]> json) {}

  /** Returns up to {@code limit} matches in one of this app's states, on the state's own thread. */
  List<Match> find(State state, Search search, int limit);

  /** Returns whether these validated operations may write a call that matches. */
  boolean mayAddMatch(byte[] opsJson, Search search);
}
