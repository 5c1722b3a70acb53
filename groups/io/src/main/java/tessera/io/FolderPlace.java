package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Tells a log's folder from its copies, in a way that outlasts a reboot. Neither number is 0.
 *
 * @param byName a hash of the machine's names and the folder's path, which clones may share
 * @param exact also covers what no copy keeps: the folder's inode, which changes if its files are
 *     copied, and the address of the machine's network card, which changes if its device is
 */
record FolderPlace(long byName, long exact) {
  /** A container may lack the first, and a cloned machine may differ only in the second. */
  private static final List<String> NAMES_OF_MACHINE =
      List.of("etc/machine-id", "proc/sys/kernel/hostname");

  /** Returns the place of a folder whose mark has this path. */
  static FolderPlace of(Path folder, Path mark) throws IOException {
    return of(folder, mark, Path.of("/"));
  }

  static FolderPlace of(Path folder, Path mark, Path root) throws IOException {
    var facts = new ByteArrayOutputStream();
    for (String name : NAMES_OF_MACHINE) {
      if (Files.isReadable(root.resolve(name))) {
        Files.copy(root.resolve(name), facts);
      }
    }
    facts.writeBytes(mark.toString().getBytes(UTF_8));
    long byName = hashOf(facts);
    facts.writeBytes(idOf(folder).getBytes(UTF_8));
    facts.writeBytes(addressOfFirstCard(root.resolve("sys/class/net")).getBytes(UTF_8));
    return new FolderPlace(byName, hashOf(facts));
  }

  /** Returns the text for the folder's inode, or for that of the folder which it has replaced. */
  static String idOf(Path folder) throws IOException {
    String inode = inodeOf(folder);
    try {
      return Files.readString(formerIdIn(folder, inode));
    } catch (IOException missingOrDamaged) {
      return inode;
    }
  }

  /**
   * Lets a folder that its running server has made anew keep its id. The file is named for the new
   * inode, so it means nothing in a copy. The caller syncs the folder.
   */
  static void keepId(Path folder, String id) throws IOException {
    if (!idOf(folder).equals(id)) {
      Files.writeString(formerIdIn(folder, inodeOf(folder)), id, CREATE, TRUNCATE_EXISTING, SYNC);
    }
  }

  private static Path formerIdIn(Path folder, String inode) {
    return folder.resolve(inode.strip() + ".place");
  }

  private static String inodeOf(Path folder) throws IOException {
    return folder.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? " " + Files.getAttribute(folder, "unix:ino") + " "
        : "";
  }

  /**
   * Only an address that is built into a device counts, since others can change at each boot. A
   * container has none, so its volume may follow it to another machine.
   */
  private static String addressOfFirstCard(Path interfaces) throws IOException {
    if (!Files.isReadable(interfaces)) {
      return "";
    }
    try (Stream<Path> all = Files.list(interfaces)) {
      for (Path card : all.filter(it -> Files.exists(it.resolve("device"))).sorted().toList()) {
        Path origin = card.resolve("addr_assign_type");
        if (Files.isReadable(origin) && Files.readString(origin).strip().equals("0")) {
          return Files.readString(card.resolve("address"));
        }
      }
    }
    return "";
  }

  private static long hashOf(ByteArrayOutputStream facts) {
    return UUID.nameUUIDFromBytes(facts.toByteArray()).getLeastSignificantBits();
  }
}
