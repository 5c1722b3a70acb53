package tessera.io;

import java.io.IOException;
import java.nio.file.Path;

/** Says that a file cannot be read at present, which says nothing about its content. */
final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableFileException(Path path, IOException cause) {
    super("reads of " + path + " keep failing (" + cause.getMessage() + ")", cause);
  }
}
