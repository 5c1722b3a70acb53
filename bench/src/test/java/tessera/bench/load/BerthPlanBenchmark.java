package tessera.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.NullUnmarked;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.State;
import tessera.berthplan.BerthPlanApp;

/**
 * What the berth plan alone costs one server at Harborline's peak. An operation is one board's part
 * of an edit, or for {@code toJson} and {@code restore} one board. To run it:
 *
 * <pre>
 * mvn -q -Dquick -Pjmh test-compile -pl bench -am
 * java -cp bench/target/jmh/test-classes:bench/target/jmh/classes:$(cat bench/target/jmh/classpath) \
 *     org.openjdk.jmh.Main BerthPlanBenchmark
 * </pre>
 */
@NullUnmarked
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3)
@Measurement(iterations = 5)
@Fork(
    value = 1,
    jvmArgs = {"-Xms4g", "-Xmx4g", "-Xmn1g", "-XX:+UseG1GC", "-XX:ParallelGCThreads=4"},
    jvmArgsAppend = {"-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch"})
public class BerthPlanBenchmark {
  private static final App APP = new BerthPlanApp();
  private static final int BOARDS = 10_000;
  private static final int PARTS = 400_000;
  private static final int REPLANS = 1_000;
  private static final int FULL_BOARD_CALLS = 9_000;
  private static final int SNAPSHOTS = 2_000;

  /** Boards, and fresh edits for them in every iteration, of which it reports the memory. */
  public abstract static class Server {
    RecordedEdits tape;
    State[] plans;
    private long allocatedBefore;
    private long usedBefore;
    private long pausedBefore;
    private int parts;

    void open(RecordedEdits boards) {
      tape = boards;
      long used = usedAfterFullCollection();
      plans = new State[tape.boards()];
      for (int board = 0; board < plans.length; board++) {
        plans[board] = APP.create(Operations.equipment().getBytes(UTF_8));
        apply(plans[board], tape.firstCalls(board), 1);
      }
      long bytes = (usedAfterFullCollection() - used) / plans.length;
      System.out.printf("%d bytes a board%n", bytes);
    }

    abstract void record();

    @Setup(Level.Iteration)
    public void prepare() {
      record();
      parts = tape.size();
      usedBefore = usedAfterFullCollection();
      pausedBefore = youngCollector().getCollectionTime();
      allocatedBefore = allocated();
    }

    /**
     * Reports memory use. Objects that survive a young collection are what slow down later ones.
     */
    @TearDown(Level.Iteration)
    public void report(Blackhole sink) {
      long allocated = allocated() - allocatedBefore;
      for (long count = youngCollector().getCollectionCount();
          count == youngCollector().getCollectionCount(); ) {
        sink.consume(new byte[1 << 16]);
      }
      System.out.printf(
          "[a part: %d bytes allocated, %d retained; young pauses: %d ms] ",
          allocated / parts,
          (usedOutsideEden() - usedBefore) / parts,
          youngCollector().getCollectionTime() - pausedBefore);
    }

    void play(Blackhole sink) {
      while (tape.advance()) {
        State plan = plans[tape.board()];
        if (tape.isHeld()) {
          ((Hold) plan.hold(tape.ops())).apply(tape.seq());
        } else {
          apply(plan, tape.ops(), tape.seq());
        }
        sink.consume(plan.hash());
      }
    }
  }

  @org.openjdk.jmh.annotations.State(Scope.Benchmark)
  public static class Peak extends Server {
    @Setup
    public void open() {
      open(new RecordedEdits(BOARDS, 50, 200));
    }

    @Override
    void record() {
      tape.recordPeak(PARTS);
    }
  }

  @org.openjdk.jmh.annotations.State(Scope.Benchmark)
  public static class Replans extends Peak {
    @Override
    void record() {
      tape.recordReplans(REPLANS, 64 << 10);
    }
  }

  /** One board, nearly full. */
  @org.openjdk.jmh.annotations.State(Scope.Benchmark)
  public static class Full extends Server {
    @Setup
    public void open() {
      open(new RecordedEdits(1, FULL_BOARD_CALLS, FULL_BOARD_CALLS));
    }

    @Override
    void record() {
      tape.recordPeak(PARTS);
    }
  }

  @org.openjdk.jmh.annotations.State(Scope.Benchmark)
  public static class Snapshots {
    List<State> plans;
    List<byte[]> json;

    @Setup
    public void open() {
      var peak = new Peak();
      peak.open(new RecordedEdits(SNAPSHOTS, 50, 200));
      plans = List.of(peak.plans);
      json = plans.stream().map(State::toJson).toList();
    }
  }

  @Benchmark
  @OperationsPerInvocation(PARTS)
  public void edit(Peak server, Blackhole sink) {
    server.play(sink);
  }

  @Benchmark
  @OperationsPerInvocation(PARTS)
  public void editFullBoard(Full server, Blackhole sink) {
    server.play(sink);
  }

  @Benchmark
  @OperationsPerInvocation(REPLANS)
  public void replan(Replans server, Blackhole sink) {
    server.play(sink);
  }

  @Benchmark
  @OperationsPerInvocation(PARTS)
  public void validate(Peak server) {
    while (server.tape.advance()) {
      APP.validate(server.tape.ops());
    }
  }

  @Benchmark
  @OperationsPerInvocation(SNAPSHOTS)
  public void toJson(Snapshots snapshots, Blackhole sink) {
    snapshots.plans.forEach(plan -> sink.consume(plan.toJson()));
  }

  @Benchmark
  @OperationsPerInvocation(SNAPSHOTS)
  public void restore(Snapshots snapshots, Blackhole sink) {
    snapshots.json.forEach(json -> sink.consume(APP.restore(json)));
  }

  private static void apply(State plan, byte[] ops, long seq) {
    if (plan.apply(ops, seq).isPresent()) {
      throw new IllegalStateException("every edit on the tape applies");
    }
  }

  private static long allocated() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    return threads.getCurrentThreadAllocatedBytes();
  }

  private static long usedAfterFullCollection() {
    ManagementFactory.getMemoryMXBean().gc();
    return usedOutsideEden();
  }

  private static long usedOutsideEden() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
        .map(MemoryPoolMXBean::getUsage)
        .mapToLong(usage -> usage.getUsed())
        .sum();
  }

  private static GarbageCollectorMXBean youngCollector() {
    return ManagementFactory.getGarbageCollectorMXBeans().get(0);
  }
}
