package tessera.server.auth;

import java.util.List;
import java.util.stream.Stream;
import tessera.api.Globs;
import tessera.api.RecoveredName;

/**
 * What a token's bearer may do, and until when.
 *
 * @param name the bearer's name as an identity provider states it, or empty
 * @param read globs of the boards that it may read, in which {@code *} matches anything
 * @param write globs of the boards that it may edit and read
 * @param create globs of the boards that it may make, which gives no right to their contents
 * @param manage globs of the boards that it may delete and bring back, which gives no such right
 *     either
 * @param metrics whether it may read the servers' metrics
 * @param backup whether it may take backups, which hold the contents of every board
 */
public record Rights(
    String subject,
    String name,
    boolean admin,
    List<String> read,
    List<String> write,
    List<String> create,
    List<String> manage,
    boolean metrics,
    boolean backup,
    long expiresAtMillis) {

  public static final int MAX_SUBJECT_CHARS = 256;

  /** Creates the rights of a token that states no name, and manages no board. */
  public Rights(
      String subject,
      boolean admin,
      List<String> read,
      List<String> write,
      List<String> create,
      boolean metrics,
      boolean backup,
      long expiresAtMillis) {
    this(subject, "", admin, read, write, create, List.of(), metrics, backup, expiresAtMillis);
  }

  /** Creates the rights of an admin, or of a user who only reads and edits boards. */
  public Rights(
      String subject, boolean admin, List<String> read, List<String> write, long expiresAtMillis) {
    this(subject, admin, read, write, List.of(), false, false, expiresAtMillis);
  }

  /** Making a board with a {@link RecoveredName} takes the right to both names. */
  public boolean mayCreate(String board) {
    return admin || (Globs.anyMatches(create, board) && Globs.cover(create, board));
  }

  public boolean mayManage(String board) {
    return admin || Globs.cover(manage, board);
  }

  public boolean mayReadMetrics() {
    return admin || metrics;
  }

  public boolean mayBackUp() {
    return admin || backup;
  }

  public boolean mayWrite(String board) {
    return admin || Globs.cover(write, board);
  }

  public boolean mayRead(String board) {
    return mayWrite(board) || Globs.cover(read, board);
  }

  /** Returns the globs that together cover what it may read. */
  public List<String> readable() {
    return admin ? List.of("*") : Stream.concat(read.stream(), write.stream()).toList();
  }

  public boolean hasExpired(long nowMillis) {
    return nowMillis >= expiresAtMillis;
  }
}
