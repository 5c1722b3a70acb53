package tessera.runtime;

/**
 * A pool of worker threads for jobs that touch only the data that they are given. The event loop
 * never depends on the workers: it could run any job itself, and may take one back at any time.
 */
public interface Workers {
  /** The empty pool, for a server that has no spare core. */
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

  /** A job that has been submitted to the workers. */
  interface Job {
    /** Returns once the job is done. It runs on the calling thread if no worker has started it. */
    void finish();
  }

  /**
   * Returns whether the workers have room for another job and the event loop is busy enough to
   * benefit.
   */
  boolean areWilling();

  /**
   * Submits a job. {@code done} runs on the event loop in a later turn, even if the event loop
   * finished the job itself.
   */
  Job start(Runnable work, Runnable done);
}
