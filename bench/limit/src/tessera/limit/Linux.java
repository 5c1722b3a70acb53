package tessera.limit;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.List;

/** The system calls of Linux on x86-64, made directly so that no library's cost is measured. */
final class Linux {
  /** A system call and its number. */
  enum Call {
    WRITE(1),
    OPEN(2),
    PWRITE(18),
    NANOSLEEP(35),
    SOCKET(41),
    CONNECT(42),
    SENDTO(44),
    RECVFROM(45),
    BIND(49),
    LISTEN(50),
    GETSOCKNAME(51),
    SETSOCKOPT(54),
    FDATASYNC(75),
    PRCTL(157),
    SCHED_SETAFFINITY(203),
    SCHED_GETAFFINITY(204),
    EPOLL_CTL(233),
    ACCEPT4(288),
    EVENTFD2(290),
    EPOLL_CREATE1(291),
    RECVMMSG(299),
    SENDMMSG(307),
    EPOLL_PWAIT2(441);

    private final int number;

    Call(int number) {
      this.number = number;
    }
  }

  /** A socket option, with its level and its name. */
  enum Option {
    SO_RCVBUF(1, 8),
    SO_RCVBUFFORCE(1, 33),
    TCP_NODELAY(6, 1),
    UDP_SEGMENT(17, 103),
    UDP_GRO(17, 104);

    private final int level;
    private final int name;

    Option(int level, int name) {
      this.level = level;
      this.name = name;
    }
  }

  static final int SOCK_STREAM = 1;
  static final int SOCK_DGRAM = 2;
  static final int O_NONBLOCK = 0x800;
  static final int MSG_DONTWAIT = 0x40;
  static final int MSG_NOSIGNAL = 0x4000;
  static final int ADDRESS_BYTES = 16;
  static final int PAGE_BYTES = 4096;

  /** Stands for the core of a thread that is not pinned. */
  static final int ANY_CORE = -1;

  private static final short AF_INET = 2;
  private static final int FIRST_SERVER_ADDRESS = 0x7f000101; // 127.0.1.1
  private static final int PR_SET_TIMERSLACK = 29;
  private static final int CPU_SET_BYTES = 128;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().find("syscall").orElseThrow(),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                  JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private Linux() {}

  /** Returns the call's result, which is negative if it failed. */
  static int attempt(Call call, long a, long b, long c, long d, long e, long f) {
    try {
      return (int) (long) SYSCALL.invokeExact((long) call.number, a, b, c, d, e, f);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  static int attempt(Call call, long a, long b, long c, long d) {
    return attempt(call, a, b, c, d, 0, 0);
  }

  /** Makes a call that must succeed. */
  static int call(Call call, long a, long b, long c, long d) {
    int result = attempt(call, a, b, c, d);
    if (result < 0) {
      throw new IllegalStateException("the system call " + call + " failed");
    }
    return result;
  }

  /** Returns zeroed native memory that begins on a page, and is never freed. */
  static MemorySegment allocate(long bytes) {
    return Arena.global().allocate(bytes, PAGE_BYTES);
  }

  static int socket(int type) {
    return call(Call.SOCKET, AF_INET, type, 0, 0);
  }

  /** Returns whether the kernel accepted the option. */
  static boolean setOption(int socket, Option option, int value) {
    long at = Arena.global().allocateFrom(JAVA_INT, value).address();
    return attempt(Call.SETSOCKOPT, socket, option.level, option.name, at, Integer.BYTES, 0) == 0;
  }

  /** Returns a {@code sockaddr_in}. Each server has a loopback address of its own. */
  static MemorySegment address(int server, int port) {
    MemorySegment address = Arena.global().allocate(ADDRESS_BYTES, Integer.BYTES);
    address.set(JAVA_SHORT, 0, AF_INET);
    address.set(JAVA_SHORT, 2, Short.reverseBytes((short) port));
    address.set(JAVA_INT, 4, Integer.reverseBytes(FIRST_SERVER_ADDRESS + server));
    return address;
  }

  /** Binds the socket to a free port of the server's address, and returns the port. */
  static int bind(int socket, int server) {
    MemorySegment address = address(server, 0);
    MemorySegment length = Arena.global().allocateFrom(JAVA_INT, ADDRESS_BYTES);
    call(Call.BIND, socket, address.address(), ADDRESS_BYTES, 0);
    call(Call.GETSOCKNAME, socket, address.address(), length.address(), 0);
    return Short.toUnsignedInt(Short.reverseBytes(address.get(JAVA_SHORT, 2)));
  }

  static List<Integer> allowedCores() {
    MemorySegment mask = allocate(CPU_SET_BYTES);
    call(Call.SCHED_GETAFFINITY, 0, CPU_SET_BYTES, mask.address(), 0);
    return BitSet.valueOf(mask.toArray(JAVA_BYTE)).stream().boxed().toList();
  }

  /** Starts a thread on the core. Its naps end within 1 µs of their time, and not the usual 50. */
  static Thread startThread(String name, int core, Runnable work) {
    return Thread.ofPlatform()
        .name(name)
        .start(
            () -> {
              if (core != ANY_CORE) {
                MemorySegment mask = allocate(CPU_SET_BYTES);
                mask.set(JAVA_BYTE, core / Byte.SIZE, (byte) (1 << core % Byte.SIZE));
                call(Call.SCHED_SETAFFINITY, 0, CPU_SET_BYTES, mask.address(), 0);
              }
              call(Call.PRCTL, PR_SET_TIMERSLACK, 1_000, 0, 0);
              work.run();
            });
  }
}
