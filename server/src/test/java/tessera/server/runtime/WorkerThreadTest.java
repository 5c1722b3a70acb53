package tessera.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.app.App;
import tessera.app.State;
import tessera.berthplan.BerthPlanApp;
import tessera.runtime.Workers;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerThreadTest {
  private static final App APP = new BerthPlanApp();

  private final Semaphore news = new Semaphore(0);
  private final WorkerThread worker = new WorkerThread(() -> true, news::release);
  private int unreported;

  @Test
  void aJobThatNobodyHasBegunIsDoneByWhoeverAsksForItAndOnlyOnce() {
    var ranOn = new ArrayList<Thread>();
    Workers.Job job = start(() -> ranOn.add(Thread.currentThread()));

    job.finish();
    job.finish();
    awaitReports();

    assertThat(ranOn).containsExactly(Thread.currentThread());
  }

  @Test
  void whoeverAsksForAJobUnderWayWaitsForItsEnd() throws InterruptedException {
    var begun = new CountDownLatch(1);
    var mayEnd = new Semaphore(0);
    Workers.Job job =
        start(
            () -> {
              begun.countDown();
              mayEnd.acquireUninterruptibly();
            });
    worker.flush();
    begun.await();

    var asker = new Thread(job::finish);
    asker.start();
    asker.join(50);
    assertThat(asker.isAlive()).isTrue();
    mayEnd.release();
    asker.join();
  }

  @Test
  void aFullWorkerIsUnwillingUntilItsJobsAreReported() {
    while (worker.areWilling()) {
      start(() -> {});
    }

    awaitReports();

    assertThat(worker.areWilling()).isTrue();
  }

  /** Each plan goes to and fro between the threads, while its twin and the others are edited. */
  @Test
  void berthPlansThatChangeThreadsAtRandomEndAsIfTheyHadNot() {
    var random = new Random(1);
    List<Twins> plans = Stream.generate(Twins::new).limit(16).toList();

    for (int turn = 0; turn < 2_000; turn++) {
      for (int edits = 0; edits < 16 && worker.areWilling(); edits++) {
        plans.get(random.nextInt(plans.size())).edit(randomEdit(random), random.nextBoolean());
        worker.flush();
      }
      if (turn % 8 == 0) {
        awaitReports();
      }
    }

    awaitReports();
    assertThat(plans)
        .allSatisfy(plan -> assertThat(plan.roving.toJson()).isEqualTo(plan.settled.toJson()));
  }

  private static byte[] randomEdit(Random random) {
    int call = random.nextInt(40);
    int start = random.nextInt(200);
    String op =
        random.nextInt(3) == 0
            ? "{'op':'cancel','id':'c%d'}".formatted(call)
            : "{'op':'book','call':{'id':'c%d','berth':'B1','start':%d,'end':%d}}"
                .formatted(call, start, start + 3);
    return json("[" + op + "]");
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private Workers.Job start(Runnable work) {
    unreported++;
    return worker.start(work, () -> unreported--);
  }

  /** It sleeps as the protocol's thread does, so news that is never told hangs the test. */
  private void awaitReports() {
    worker.flush();
    for (worker.collect(); unreported > 0; worker.collect()) {
      news.acquireUninterruptibly();
    }
  }

  private final class Twins {
    final State settled = APP.create(json("{'berths':['B1']}"));
    final State roving = APP.create(json("{'berths':['B1']}"));
    private Workers.@Nullable Job job;
    private long lastSeq;

    void edit(byte[] ops, boolean goesAside) {
      if (job != null) {
        job.finish();
      }
      assertThat(roving.hash()).isEqualTo(settled.hash());
      long seq = ++lastSeq;
      job = start(() -> roving.apply(ops, seq));
      if (goesAside) {
        worker.flush();
      } else {
        job.finish();
      }
      settled.apply(ops, seq);
    }
  }
}
