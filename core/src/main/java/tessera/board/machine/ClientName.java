package tessera.board.machine;

import java.util.Comparator;
import tessera.api.EditId;

/**
 * A client's key in a {@link DedupTable}. It includes the subject, so that one subject cannot
 * settle another's edits. Every edit looks up several of these, so the text is built only for what
 * is stored. They are comparable so that a hash table stays fast when names collide.
 */
record ClientName(Kind kind, String subject, String client) implements Comparable<ClientName> {
  enum Kind {
    /** The entry has the final answers to the client's edits. */
    EDITS,
    /** The entry has the client's {@link AppliedParts}. */
    PARTS,
    /** The text, which is in {@code client}, is no edit's. A backup may hold any name. */
    OTHER
  }

  /** The text of a name of {@link Kind#PARTS} has this before its subject. */
  private static final String PARTS_MARK = "\0";

  private static final Comparator<ClientName> ORDER =
      Comparator.comparing(ClientName::client)
          .thenComparing(ClientName::subject)
          .thenComparing(ClientName::kind);

  static ClientName of(EditId edit) {
    return of(edit.subject(), edit.client());
  }

  private static ClientName of(String subject, String client) {
    boolean isMarked = subject.startsWith(PARTS_MARK);
    return new ClientName(
        isMarked ? Kind.PARTS : Kind.EDITS, isMarked ? subject.substring(1) : subject, client);
  }

  static ClientName ofParts(EditId edit) {
    return new ClientName(Kind.PARTS, edit.subject(), edit.client());
  }

  /** Is the inverse of {@link #text}, for any string. */
  static ClientName parse(String text) {
    int start = text.indexOf(':') + 1;
    try {
      int length = Integer.parseInt(text, 0, start - 1, 10);
      if (text.startsWith(length + ":")) {
        return of(text.substring(start, start + length), text.substring(start + length));
      }
    } catch (IndexOutOfBoundsException | NumberFormatException e) {
      // No edit has such a name.
    }
    return new ClientName(Kind.OTHER, "", text);
  }

  /** Returns the form that snapshots, backups and hashes use. */
  String text() {
    return switch (kind) {
      case EDITS -> subject.length() + ":" + subject + client;
      case PARTS -> (subject.length() + 1) + ":" + PARTS_MARK + subject + client;
      case OTHER -> client;
    };
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ClientName name
        && kind == name.kind
        && client.equals(name.client)
        && subject.equals(name.subject);
  }

  /** An enum's own hash differs from run to run. */
  @Override
  public int hashCode() {
    return 31 * (31 * kind.ordinal() + subject.hashCode()) + client.hashCode();
  }

  @Override
  public int compareTo(ClientName other) {
    return ORDER.compare(this, other);
  }
}
