package tessera.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Address;
import tessera.io.FileSync;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;
import tessera.server.runtime.StartupException;

/**
 * The file by which a seed without a {@link PinFile} remembers that its cluster has other servers,
 * so that it refuses {@code init} after a wipe. It is beside the data folder, or in the user's home
 * if that place cannot be written. It holds only for the same folder, seeds and secret, so a new
 * cluster that changes any of them does not notice it.
 */
final class SeedNote {
  private static final Logger LOG = LoggerFactory.getLogger(SeedNote.class);
  private static final int MAX_BYTES = 64;

  private final String settings;
  private final Path path;

  /** That file system need not be the data's, so its failure must not stop the server. */
  private final FileSync sync = new FileSync(FileChannel::force, LOG::warn);

  private Secret signing;
  private boolean isDue;

  SeedNote(Path data, List<Address> seeds, Path home, Secret signing) {
    Path folder = data.toAbsolutePath().normalize();
    Path parent = folder.getParent();
    Path beside = Path.of(folder + ".seed");
    String elsewhere = Integer.toHexString(folder.toString().hashCode()) + ".seed";
    this.settings = folder + " " + seeds.stream().map(Address::toString).sorted().toList();
    this.signing = signing;
    this.path =
        parent != null && (Files.exists(beside) || Files.isWritable(parent))
            ? beside
            : home.resolve(".local/state/tessera").resolve(elsewhere);
  }

  /** Returns the file's name if an earlier process has written it under these settings. */
  Optional<String> find(Secrets secrets) {
    if (!Files.exists(path)) {
      return Optional.empty();
    }
    try (InputStream in = Files.newInputStream(path)) {
      String text = new String(in.readNBytes(MAX_BYTES), ISO_8859_1);
      return secrets.all().stream()
          .filter(secret -> textFor(secret).equals(text))
          .map(unused -> path.toString())
          .findAny();
    } catch (IOException e) {
      throw new StartupException("cannot read " + path + ", or else give --pin-file: " + e);
    }
  }

  synchronized void write() {
    isDue = true;
    try {
      PinFile.replace(path, textFor(signing), sync);
    } catch (IOException e) {
      LOG.warn("Give --pin-file, or this seed cannot refuse `init` after a wipe: {}", e.toString());
    }
  }

  synchronized void onRotated(Secret next) {
    signing = next;
    if (isDue) {
      write();
    }
  }

  private String textFor(Secret secret) {
    return HexFormat.of().formatHex(secret.keyFor("tessera seed " + settings), 0, 8) + "\n";
  }
}
