package tessera.server.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;
import tessera.server.runtime.StartupException;

/** The option that names the cluster's secret. */
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class SecretFile {
  private static final int MAX_BYTES = 1 << 20;
  private static final String PREVIOUS = ".previous";
  private static final String RECIPE = "`head -c 32 /dev/urandom > FILE` makes one";

  @Option(
      names = "--secret-file",
      required = true,
      defaultValue = "${env:TESSERA_SECRET_FILE}",
      paramLabel = "FILE",
      description = "The cluster's secret: 32 bytes or more, the same on every server.")
  Path path;

  /** What was last logged about each file, by its suffix. */
  private final Map<String, String> complaints = new HashMap<>();

  private List<Secret> held = List.of();

  /** What {@code FILE.previous} held when it was last read. */
  private Optional<Secret> previous = Optional.empty();

  Secret read() {
    return read(path);
  }

  /**
   * Reads the secret, and those in {@code FILE.next} and {@code FILE.previous} during a rotation.
   * The files are read in the order in which a secret moves through them, so one that is moving is
   * not missed.
   */
  Secrets readAll() {
    return readAll(this::readBeside);
  }

  /**
   * Works like {@link #readAll}, but leaves out a file beside the secret that cannot be used. Such
   * a file, which another user may have put there, must not keep a retired secret in force. Nor
   * must an unusable {@code FILE}: the secrets then stay as they were, except for one whose {@code
   * FILE.previous} is deleted.
   */
  Secrets readUsable() {
    try {
      Secrets secrets = readAll(this::readBesideIfUsable);
      complaints.remove("");
      return secrets;
    } catch (StartupException e) {
      complain("", e);
      if (Files.notExists(Path.of(path + PREVIOUS)) && held.size() > 1) {
        held = held.stream().filter(secret -> !previous.equals(Optional.of(secret))).toList();
      }
      previous = readBesideIfUsable(PREVIOUS).or(() -> previous);
      return new Secrets(held);
    }
  }

  private void complain(String suffix, StartupException e) {
    String complaint = String.valueOf(e.getMessage());
    if (!complaint.equals(complaints.put(suffix, complaint))) {
      LoggerFactory.getLogger("Server").warn("Ignoring {}{}: {}", path, suffix, complaint);
    }
  }

  private Optional<Secret> readBesideIfUsable(String suffix) {
    try {
      Optional<Secret> secret = readBeside(suffix);
      complaints.remove(suffix);
      return secret;
    } catch (StartupException e) {
      complain(suffix, e);
      return Optional.empty();
    }
  }

  private Secrets readAll(Function<String, Optional<Secret>> beside) {
    Optional<Secret> next = beside.apply(".next");
    Secret current = read();
    previous = beside.apply(PREVIOUS);
    held =
        Stream.of(Optional.of(current), next, previous)
            .flatMap(Optional::stream)
            .distinct()
            .toList();
    return new Secrets(held);
  }

  private Optional<Secret> readBeside(String suffix) {
    Path file = Path.of(path + suffix);
    try {
      // In a folder that others may write to, such as /tmp, anyone could put such a file.
      if (Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(path, NOFOLLOW_LINKS))) {
        return Optional.of(read(file));
      }
      throw new StartupException(file + " must have the same owner as " + path);
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  public static Secret read(Path path) {
    byte[] bytes;
    try (InputStream in = Files.newInputStream(path)) {
      bytes = in.readNBytes(MAX_BYTES + 1);
    } catch (NoSuchFileException e) {
      throw new StartupException("there is no secret file " + path + "; " + RECIPE);
    } catch (IOException e) {
      throw new StartupException("cannot read the secret file " + path + ": " + e);
    }
    if (bytes.length < Secret.MIN_BYTES) {
      throw new StartupException(
          "the secret in %s is too short: it has %d bytes, and needs at least %d; %s"
              .formatted(path, bytes.length, Secret.MIN_BYTES, RECIPE));
    }
    if (bytes.length > MAX_BYTES) {
      throw new StartupException(path + " is over 1 MiB, too long for a secret; " + RECIPE);
    }
    return new Secret(bytes);
  }
}
