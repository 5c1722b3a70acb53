package tessera.board.machine;

import java.util.Arrays;
import tessera.api.Author;
import tessera.api.EditId;

/**
 * A client's key in a {@link DedupTable}. It includes the subject, so that one subject cannot
 * settle another's edits. Every edit looks up several of these, so the text is built only for what
 * is stored. They are comparable so that a hash table stays fast when names collide.
 */
record ClientName(Kind kind, byte[] author, int authorHash) implements Comparable<ClientName> {
  enum Kind {
    /** The entry has the final answers to the client's edits. */
    EDITS,
    /** The entry has the client's {@link AppliedParts}. */
    PARTS,
    /** The text, which is in the client's place, is no edit's. A backup may hold any name. */
    OTHER
  }

  /** The text of a name of {@link Kind#PARTS} has this before its subject. */
  private static final String PARTS_MARK = "\0";

  static ClientName of(EditId edit) {
    // After a subject's length of one byte, its first byte shows that it has no mark.
    return edit.author()[0] > 0 && edit.author()[1] != 0
        ? new ClientName(Kind.EDITS, edit.author(), edit.authorHash())
        : of(edit.subject(), edit.client());
  }

  private static ClientName of(String subject, String client) {
    return subject.startsWith(PARTS_MARK)
        ? of(Kind.PARTS, subject.substring(1), client)
        : of(Kind.EDITS, subject, client);
  }

  private static ClientName of(Kind kind, String subject, String client) {
    byte[] author = Author.of(subject, client);
    return new ClientName(kind, author, Author.hashOf(author));
  }

  static ClientName ofParts(EditId edit) {
    return new ClientName(Kind.PARTS, edit.author(), edit.authorHash());
  }

  ClientName as(Kind other) {
    return new ClientName(other, author, authorHash);
  }

  String subject() {
    return Author.subjectOf(author);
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
    return of(Kind.OTHER, "", text);
  }

  /** Returns the form that snapshots, backups and hashes use. */
  String text() {
    String subject = subject();
    String client = Author.clientOf(author);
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
        && Arrays.equals(author, name.author);
  }

  /**
   * A client's two kinds of entries are neighbours in a table, and so share a cache line. A high
   * bit tells them apart.
   */
  @Override
  public int hashCode() {
    return authorHash + kind.ordinal() * (1 << 30 | 1);
  }

  @Override
  public int compareTo(ClientName other) {
    int order = Author.compare(author, other.author);
    return order != 0 ? order : kind.compareTo(other.kind);
  }
}
