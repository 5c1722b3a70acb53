package tessera.runtime;

/**
 * Other threads, for work that touches nothing but what it is given. The core never depends on
 * them: whatever it hands over it could have done itself, and may ask back at any time.
 */
public interface Workers {
  /** For a server that has no core to spare. */
  Workers NONE =
      new Workers() {
        @Override
        public boolean areWilling() {
          return false;
        }

        @Override
        public Job start(Runnable work, Runnable done) {
          throw new IllegalStateException("there are no workers");
        }
      };

  /** Work that has been handed over. */
  interface Job {
    /** Returns once the work is done, having done it here if nobody had begun. */
    void finish();
  }

  /** Whether they have room for more, and the server's thread is busy enough to gain by it. */
  boolean areWilling();

  /**
   * {@code done} runs in a later turn on the server's own thread, even if that has finished the
   * job.
   */
  Job start(Runnable work, Runnable done);
}
