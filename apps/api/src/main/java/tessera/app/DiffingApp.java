package tessera.app;

import java.util.List;
import java.util.function.Predicate;

/**
 * An app that can compare states and look into edits. Its boards can be reverted, copied and
 * imported, and their histories filtered by item. Any thread may call these methods, and no
 * replica's state depends on them. A server uses this only for its built-in apps.
 */
public interface DiffingApp extends App {
  /**
   * Returns the edits that lead from one state to another, each as its array of operations. They
   * are guarded, so that they fail on what has changed since {@code fromJson}, and leave all else
   * alone. Equal states give none, and versions do not count. There are several only if one would
   * exceed the limit.
   *
   * @param fromJson the output of {@link State#toJson}
   * @param toJson any text that {@link #create} would take
   * @throws BadInputException if {@code toJson} is no valid state, or no such edits can reach it
   * @throws DiffTooLargeException if the edits would be far larger than the states
   */
  List<byte[]> diff(byte[] fromJson, byte[] toJson, int maxStepBytes);

  /**
   * Returns a test of whether an applied edit's operations change an item.
   *
   * @throws BadInputException if no item can have this name
   */
  Predicate<byte[]> touches(String item);
}
