package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;
import tessera.server.runtime.StartupException;

/**
 * Keeps users' text from steering the terminal. Whatever a command prints has its control
 * characters replaced by JSON's escapes, so JSON still means the same. Tabs and line feeds pass.
 */
public final class Terminal extends FilterOutputStream {
  /** UTF-8 begins the controls from U+0080 to U+009F with this byte. */
  private static final int LEAD = 0xC2;

  private boolean holdsLead;

  Terminal(OutputStream out) {
    super(out);
  }

  /** Replaces the standard streams. */
  public static void guard() {
    System.setOut(guarded(FileDescriptor.out));
    System.setErr(guarded(FileDescriptor.err));
  }

  private static PrintStream guarded(FileDescriptor descriptor) {
    return new PrintStream(
        new Terminal(new BufferedOutputStream(new FileOutputStream(descriptor))), true, UTF_8);
  }

  /** Returns null unless a person is at a terminal. */
  static @Nullable Console console() {
    // Without this, Java 22 to 24 return a console even if there is no terminal.
    System.setProperty("jdk.console", "java.base");
    return System.console();
  }

  /** Prints a file's text, which must arrive unchanged unless a person is reading it. */
  static void printData(String text) {
    if (console() != null) {
      System.out.print(text.replace("\r\n", "\n"));
      return;
    }
    System.out.flush();
    try {
      new FileOutputStream(FileDescriptor.out).write(text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new StartupException("the output could not be written");
    }
  }

  @Override
  public void write(int value) throws IOException {
    int octet = value & 0xFF;
    boolean followsLead = holdsLead;
    holdsLead = octet == LEAD;
    boolean isControl =
        followsLead
            ? octet >= 0x80 && octet < 0xA0
            : (octet < ' ' && octet != '\n' && octet != '\t') || octet == 0x7F;
    if (isControl) {
      out.write("\\u%04x".formatted(octet).getBytes(UTF_8));
      return;
    }
    if (followsLead) {
      out.write(LEAD);
    }
    if (!holdsLead) {
      out.write(octet);
    }
  }
}
