package tessera.board;

/** Thrown at a start if the boards on the disk do not fit the heap. The server has to stop. */
public final class HeapTooSmallException extends IllegalStateException {
  HeapTooSmallException(long heapBytes, long neededBytes) {
    super(
        "this server's boards need a heap of "
            + ((neededBytes + (1 << 20) - 1) >> 20)
            + " MiB, and it has "
            + (heapBytes >> 20)
            + " MiB; raise -Xmx in TESSERA_JAVA_OPTS. Its data is unharmed");
  }
}
