package tessera.sim.scale;

import java.util.ArrayDeque;
import java.util.List;

/** One CPU core, which is shared equally among the threads that have work (processor sharing). */
final class SharedCore {
  private static final class Job {
    final Runnable done;
    long leftNanos;

    Job(long nanos, Runnable done) {
      this.leftNanos = nanos;
      this.done = done;
    }
  }

  /** A thread. It runs its jobs in order, and each takes effect once it has had its CPU time. */
  final class Worker {
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();
    private long idleSinceNanos = -1;
    private long workedNanos;
    private boolean isInSlice;

    void add(long nanos, Runnable done) {
      boolean isAsleep = jobs.isEmpty() && idleSinceNanos < nowNanos;
      jobs.add(new Job(nanos + (isAsleep ? wakeNanos : 0), done));
    }

    int waiting() {
      return jobs.size();
    }

    long workedNanos() {
      return workedNanos;
    }

    private void work(long nanos) {
      workedNanos += nanos;
      Job job = jobs.element();
      job.leftNanos -= nanos;
      if (job.leftNanos == 0) {
        jobs.remove();
        idleSinceNanos = nowNanos;
        job.done.run();
      }
    }
  }

  final Worker kernel = new Worker();
  final Worker gateway = new Worker();
  final Worker protocol = new Worker();

  private final List<Worker> workers = List.of(kernel, gateway, protocol);
  private final long wakeNanos;
  private long nowNanos;

  SharedCore(long wakeNanos) {
    this.wakeNanos = wakeNanos;
  }

  long nanos() {
    return nowNanos;
  }

  boolean isBusy() {
    return kernel.waiting() + gateway.waiting() + protocol.waiting() > 0;
  }

  /** Simulates an interval. It calls {@code findWork} whenever the protocol thread is idle. */
  void run(long fromNanos, long untilNanos, Runnable findWork) {
    nowNanos = Math.max(nowNanos, fromNanos);
    while (nowNanos < untilNanos) {
      if (protocol.waiting() == 0) {
        findWork.run();
      }
      int sharing = 0;
      long sliceNanos = Long.MAX_VALUE;
      for (Worker worker : workers) {
        worker.isInSlice = worker.waiting() > 0;
        if (worker.isInSlice) {
          sharing++;
          sliceNanos = Math.min(sliceNanos, worker.jobs.element().leftNanos);
        }
      }
      if (sharing == 0) {
        nowNanos = untilNanos;
        return;
      }
      sliceNanos = Math.min(sliceNanos, (untilNanos - nowNanos + sharing - 1) / sharing);
      nowNanos += sliceNanos * sharing;
      for (Worker worker : workers) {
        if (worker.isInSlice) {
          worker.work(sliceNanos);
        }
      }
    }
  }
}
