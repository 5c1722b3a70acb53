package tessera.board;

/** Thrown at a start if a board neither fits the heap nor can wait. The server has to stop. */
public final class HeapTooSmallException extends IllegalStateException {
  HeapTooSmallException(String advice) {
    super(advice);
  }
}
