package tessera.base;

/**
 * The program that a server runs.
 *
 * @param name the release's name, which is only shown to operators
 * @param format the newest format that it can read and write
 */
public record Build(String name, int format) {
  /** Describes the running program under the given name. */
  public static Build named(String name) {
    return new Build(name, Formats.DISK.newest());
  }

  /** Works like {@link Formats#requireReadable}, for this build. */
  public void requireReadable(String what, long version) {
    if (version > format || (version < Formats.FIRST_VERSIONED && !Formats.isReadable(version))) {
      throw Formats.unreadable(what, version);
    }
  }
}
