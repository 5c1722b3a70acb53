package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * One direct and synced write at a time, which the kernel carries out without a thread of this
 * process (Linux's {@code io_submit}). One thread at a time may use it and its files.
 */
final class AsyncWrite implements AutoCloseable {
  /** What {@link #poll} returns until the write has ended. */
  static final long UNDER_WAY = Long.MIN_VALUE;

  /** Other file systems write within the call, or ignore that the write is direct. */
  private static final Set<String> FILE_SYSTEMS = Set.of("ext4", "xfs");

  // The calls and flags of x86-64.
  private static final int OPEN = 2;
  private static final int CLOSE = 3;
  private static final int IO_SETUP = 206;
  private static final int IO_DESTROY = 207;
  private static final int IO_GETEVENTS = 208;
  private static final int IO_SUBMIT = 209;
  private static final int STATX = 332;
  private static final int WRITE_DIRECT_SYNCED_CLOEXEC = 01 | 040000 | 010000 | 02000000;
  private static final int AT_FDCWD = -100;
  private static final int AT_EMPTY_PATH = 0x1000;
  private static final short PWRITE = 1;

  /** It leaves out the times. Once asked for, they would make each write update the inode. */
  private static final int INODE_AND_SIZE = 0x100 | 0x200;

  private static final int DIRECT_ALIGNMENT = 0x2000;

  // The places of the kernel's structures in the first sector of the memory.
  private static final int CONTEXT = 0;
  private static final int REQUEST_POINTER = 8;
  private static final int ZEROS = 16;
  private static final int EVENT_RESULT = 48;
  private static final int EVENT = 32;
  private static final int REQUEST = 64;
  private static final int REQUEST_OPCODE = REQUEST + 16;
  private static final int REQUEST_FILE = REQUEST + 20;
  private static final int REQUEST_BUFFER = REQUEST + 24;
  private static final int REQUEST_LENGTH = REQUEST + 32;
  private static final int REQUEST_OFFSET = REQUEST + 40;
  private static final int STATUS = 256;
  private static final int STATUS_INODE = STATUS + 32;
  private static final int STATUS_SIZE = STATUS + 40;
  private static final int STATUS_DEVICE = STATUS + 136;
  private static final int STATUS_OFFSET_ALIGNMENT = STATUS + 156;

  private final ByteBuffer memory;
  private final long address;

  private AsyncWrite(int maxBytes) {
    memory =
        ByteBuffer.allocateDirect(maxBytes + 3 * SECTOR_BYTES)
            .alignedSlice(SECTOR_BYTES)
            .order(ByteOrder.nativeOrder());
    address = Libc.addressOf(memory);
    memory.putLong(REQUEST_POINTER, address + REQUEST).putShort(REQUEST_OPCODE, PWRITE);
    memory.putLong(REQUEST_BUFFER, address + SECTOR_BYTES);
  }

  /** Returns whether this Java, system and file system are fit for it. */
  static boolean isPossibleIn(Path folder) {
    try {
      return Libc.isSupported()
          && "amd64".equals(System.getProperty("os.arch"))
          && FILE_SYSTEMS.contains(Files.getFileStore(folder).type());
    } catch (IOException unknownFileSystem) {
      return false;
    }
  }

  /** This links native functions, which takes a while. It returns nothing if the kernel refuses. */
  static Optional<AsyncWrite> setUp(int maxBytes) {
    var write = new AsyncWrite(maxBytes);
    boolean isSetUp = Libc.syscall(IO_SETUP, 1, write.address + CONTEXT, 0, 0, 0) == 0;
    return isSetUp ? Optional.of(write) : Optional.empty();
  }

  File open(Path path, long size) {
    return new File(path, size);
  }

  /** A file that is open for these writes. */
  final class File implements AutoCloseable {
    private final ByteBuffer name;
    private final long nameAddress;
    private final int descriptor;
    private final boolean isUsable;
    private final long inode;
    private final long device;
    private final long size;

    private File(Path path, long size) {
      byte[] bytes = path.toAbsolutePath().toString().getBytes(UTF_8);
      this.name = ByteBuffer.allocateDirect(bytes.length + 1);
      this.nameAddress = Libc.addressOf(name);
      name.put(bytes);
      this.descriptor = (int) Libc.syscall(OPEN, nameAddress, WRITE_DIRECT_SYNCED_CLOEXEC, 0, 0, 0);
      this.isUsable =
          descriptor >= 0
              && readStatus(
                  descriptor, address + ZEROS, AT_EMPTY_PATH, INODE_AND_SIZE | DIRECT_ALIGNMENT)
              && ((memory.getInt(STATUS) & DIRECT_ALIGNMENT) == 0
                  || memory.getInt(STATUS_OFFSET_ALIGNMENT) > 0);
      this.inode = memory.getLong(STATUS_INODE);
      this.device = memory.getLong(STATUS_DEVICE);
      this.size = size;
    }

    /** Returns whether it takes direct writes, and its path leads to it, with its full size. */
    boolean isInPlace() {
      return isUsable
          && readStatus(AT_FDCWD, nameAddress, 0, INODE_AND_SIZE)
          && memory.getLong(STATUS_INODE) == inode
          && memory.getLong(STATUS_DEVICE) == device
          && memory.getLong(STATUS_SIZE) == size;
    }

    /** Begins to write whole sectors, and returns whether the kernel has taken them. */
    boolean begin(int offset, byte[] bytes, int length) {
      memory.put(SECTOR_BYTES, bytes, 0, length).putInt(REQUEST_FILE, descriptor);
      memory.putLong(REQUEST_LENGTH, length).putLong(REQUEST_OFFSET, offset);
      return Libc.syscall(IO_SUBMIT, context(), 1, address + REQUEST_POINTER, 0, 0) == 1;
    }

    @Override
    public void close() {
      if (descriptor >= 0) {
        Libc.syscall(CLOSE, descriptor, 0, 0, 0, 0);
      }
    }
  }

  private boolean readStatus(int folder, long name, int flags, int wanted) {
    return Libc.syscall(STATX, folder, name, flags, wanted, address + STATUS) == 0;
  }

  private long context() {
    return memory.getLong(CONTEXT);
  }

  /** Returns how many bytes were synced, an error's number with a minus, or {@link #UNDER_WAY}. */
  long poll() {
    long ended = Libc.syscall(IO_GETEVENTS, context(), 0, 1, address + EVENT, address + ZEROS);
    return ended == 1 ? memory.getLong(EVENT_RESULT) : UNDER_WAY;
  }

  /** Waits for a write that is under way. */
  @Override
  public void close() {
    Libc.syscall(IO_DESTROY, context(), 0, 0, 0, 0);
  }
}
