package tessera.server.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import tessera.backup.BackupException;

/** Where a backup goes once its draft is complete and has been checked. */
public sealed interface BackupDestination {
  /** Creates an empty file that only its owner can read. */
  Path newDraft() throws IOException;

  void publish(Path draft) throws IOException;

  /** Makes what is here now outlast the next {@link #publish}. */
  default void keepPresent() throws IOException {}

  /** Returns the place for a backup that lacks boards, which must not replace a whole one. */
  default BackupDestination ofIncomplete() {
    return this;
  }

  /**
   * Returns the standard output for {@code -}, and otherwise the file that the path leads to.
   *
   * @throws BackupException if the path leads to anything that a rename would destroy or miss
   */
  static BackupDestination of(Path path) throws IOException {
    return path.toString().equals("-") ? new StandardOutput() : RegularFile.at(path);
  }

  /** A file that is replaced atomically, so that a failed backup leaves the previous one. */
  record RegularFile(Path folder, Path file) implements BackupDestination {
    /** Linux follows as many. */
    private static final int MAX_LINKS = 40;

    /** These list a process's open files. A new file of the same name would not be the open one. */
    private static final String DESCRIPTOR_FOLDERS = "/proc/.*/fd|/dev/fd";

    /** Follows the links one by one, since the last may lead to a file that has yet to be made. */
    private static RegularFile at(Path given) throws IOException {
      Path path = given.toAbsolutePath();
      for (int links = 0; links <= MAX_LINKS; links++) {
        Path parent = path.getParent();
        if (parent == null || Files.isDirectory(path)) {
          throw new BackupException(given + " is a folder; name the file to write");
        } else if (!Files.isDirectory(parent)) {
          throw new BackupException("there is no folder " + parent + " to hold " + given);
        }
        Path folder = parent.toRealPath();
        Path file = folder.resolve(path.getFileName());
        if (folder.toString().matches(DESCRIPTOR_FOLDERS)
            || (Files.exists(file) && !Files.isRegularFile(file))) {
          throw new BackupException(
              given + " is not a regular file; name one, or give - for the standard output");
        } else if (!Files.isSymbolicLink(file)) {
          return new RegularFile(folder, file);
        }
        path = folder.resolve(Files.readSymbolicLink(file));
      }
      throw new BackupException(given + " is a loop of symbolic links");
    }

    @Override
    public BackupDestination ofIncomplete() {
      return new RegularFile(folder, file.resolveSibling(file.getFileName() + ".incomplete"));
    }

    @Override
    public Path newDraft() throws IOException {
      return Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    }

    @Override
    public void keepPresent() throws IOException {
      ReplacedBackups.keep(file);
    }

    @Override
    public void publish(Path draft) throws IOException {
      Files.move(draft, file, ATOMIC_MOVE);
      try (FileChannel entries = FileChannel.open(folder, READ)) {
        entries.force(true);
      }
    }

    @Override
    public String toString() {
      return file.toString();
    }
  }

  /** Gets no byte until the whole backup has been checked in the temporary folder. */
  record StandardOutput() implements BackupDestination {
    /** The launcher moves the stream to a descriptor on which nothing else prints. */
    private static final int DESCRIPTOR = Integer.getInteger("tessera.backupDescriptor", 1);

    private static final Path PATH = Path.of("/dev/fd/" + DESCRIPTOR);
    private static final int FILE_TYPE_BITS = 0170000;
    private static final int CHARACTER_DEVICE = 0020000;

    @Override
    public Path newDraft() throws IOException {
      if (Files.exists(PATH)
          && ((int) Files.getAttribute(PATH, "unix:mode") & FILE_TYPE_BITS) == CHARACTER_DEVICE) {
        throw new BackupException("the standard output is a terminal or a device; redirect it");
      }
      return Files.createTempFile("tessera-backup.", ".partial");
    }

    @Override
    public void publish(Path draft) throws IOException {
      var out = new FileOutputStream(descriptor());
      Files.copy(draft, out);
      if (Files.isRegularFile(PATH)) {
        out.getFD().sync();
      }
    }

    /** Opening {@link #PATH} would fail for a socket, and for another user's pipe. */
    private static FileDescriptor descriptor() {
      try {
        return (FileDescriptor)
            Class.forName("sun.nio.ch.IOUtil")
                .getMethod("newFD", int.class)
                .invoke(null, DESCRIPTOR);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot use descriptor " + DESCRIPTOR, e);
      }
    }

    @Override
    public String toString() {
      return "the standard output";
    }
  }
}
