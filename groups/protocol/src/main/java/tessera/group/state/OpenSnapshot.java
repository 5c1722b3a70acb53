package tessera.group.state;

import tessera.base.ByteSource;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.PrefixSummary;

/** A {@link GroupSnapshot} whose state has yet to be read. */
record OpenSnapshot(PrefixSummary prefix, long digest, ByteSource state) {
  long position() {
    return prefix.position();
  }

  /** Returns the bytes of the {@link GroupSnapshot}. Reading them consumes the state. */
  ByteSource bytes() {
    return GroupSnapshot.encode(prefix, digest, state);
  }
}
