package tessera.board;

import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** Who numbers edits. A client's name is private to its subject, so nobody can settle another's. */
record ClientId(String subject, String name) implements Comparable<ClientId> {
  static ClientId of(EditId edit) {
    return new ClientId(edit.subject(), edit.client());
  }

  static ClientId read(Decoder in) {
    return new ClientId(in.string(), in.string());
  }

  void write(Encoder out) {
    out.string(subject).string(name);
  }

  @Override
  public int compareTo(ClientId other) {
    int byName = name.compareTo(other.name);
    return byName != 0 ? byName : subject.compareTo(other.subject);
  }
}
