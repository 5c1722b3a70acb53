package tessera.archive;

import java.io.IOException;

/** Long work on the packs, in steps between which readers and new packs get their turns. */
interface Task {
  /** About how many bytes of entries a step handles. */
  int STEP_BYTES = 1 << 20;

  /** Returns whether the task is finished. One that throws is not continued. */
  boolean step() throws IOException;
}
