package tessera.group.api;

import tessera.base.ByteSource;

/** A part of an application's state that is too large to serialise in one turn. */
public interface StreamedState {
  /** Returns the serialised state. Later changes of the state do not affect it. */
  ByteSource toText();
}
