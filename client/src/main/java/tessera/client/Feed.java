package tessera.client;

/**
 * Which boards' changes a consumer wants.
 *
 * @param boards a glob of ids
 * @param part selects the boards whose id's hash is this number modulo {@code parts}
 * @param startsNow whether boards begin at the present, and not at their oldest kept state, if
 *     there is no cursor
 */
public record Feed(String boards, int part, int parts, boolean startsNow) {
  public static Feed of(String glob) {
    return new Feed(glob, 0, 1, false);
  }

  public Feed part(int index, int count) {
    return new Feed(boards, index, count, startsNow);
  }

  public Feed fromNow() {
    return new Feed(boards, part, parts, true);
  }
}
