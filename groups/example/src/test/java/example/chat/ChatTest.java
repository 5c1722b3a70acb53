package example.chat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.testing.FreePorts;

/** Runs the chat as three processes. The timeout only ends a test that has failed. */
@Timeout(300)
final class ChatTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  @TempDir Path folder;
  private final List<String> addresses = new ArrayList<>();
  private final Map<String, Process> running = new HashMap<>();

  @BeforeEach
  void chooseAddresses() throws IOException {
    Files.writeString(folder.resolve("secret"), "s".repeat(32));
    NAMES.forEach(name -> addresses.add(name + "=127.0.0.1:" + FreePorts.one()));
  }

  @AfterEach
  void killAll() throws InterruptedException {
    for (String name : List.copyOf(running.keySet())) {
      kill(name);
    }
  }

  @Test
  void allSeeOneTranscriptThroughKillsAndALostDisk() throws Exception {
    for (String name : NAMES) {
      start(name, name);
    }
    for (int i = 0; i < 60; i++) {
      say(NAMES.get(i % 3), "line " + i);
    }
    List<String> first = awaitSameTranscript(60);
    assertThat(first).doesNotHaveDuplicates();
    for (String name : NAMES) {
      awaitWholeView(name);
    }

    // The first server holds the ordering token, so the others must change the view.
    kill("a");
    say("b", "a is gone");
    assertThat(awaitSameTranscript(61)).containsSequence(first).endsWith("b: a is gone");

    start("a", "an empty disk");
    say("a", "a is back");
    List<String> before = awaitSameTranscript(62);

    killAll();
    start("a", "an empty disk");
    start("b", "b");
    start("c", "c");
    say("c", "all are back");
    assertThat(awaitSameTranscript(63)).containsSequence(before).endsWith("c: all are back");
  }

  @Test
  void theExampleHasFewerThanSixtyLines() throws IOException {
    assertThat(Files.readAllLines(Path.of("src/main/java/example/chat/Chat.java")))
        .hasSizeLessThan(60);
  }

  private void start(String name, String data) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command = new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Chat.class.getName(), name, data, "secret"));
    command.addAll(addresses);
    running.put(
        name,
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputOf(name).toFile())
            .start());
  }

  private void kill(String name) throws InterruptedException {
    running.remove(name).destroyForcibly().waitFor();
  }

  private void say(String name, String line) throws IOException {
    running.get(name).getOutputStream().write((line + "\n").getBytes(UTF_8));
    running.get(name).getOutputStream().flush();
  }

  private List<String> awaitSameTranscript(int lines) throws Exception {
    var transcripts = new ArrayList<List<String>>();
    for (String name : running.keySet()) {
      while (transcriptOf(name).size() < lines) {
        pause(name);
      }
      transcripts.add(transcriptOf(name));
    }
    assertThat(transcripts.get(0)).hasSize(lines);
    assertThat(transcripts).containsOnly(transcripts.get(0));
    return transcripts.get(0);
  }

  private void awaitWholeView(String name) throws Exception {
    while (linesOf(name).noneMatch(line -> line.matches("\\* present: \\[., ., .]"))) {
      pause(name);
    }
  }

  private void pause(String name) throws Exception {
    assertThat(running.get(name).isAlive()).as(Files.readString(outputOf(name))).isTrue();
    Thread.sleep(20);
  }

  private List<String> transcriptOf(String name) throws IOException {
    var transcript = new ArrayList<String>();
    for (String line : linesOf(name).toList()) {
      if (line.equals("* the chat so far:")) {
        transcript.clear();
      } else if (line.matches("[abc]: .*")) {
        transcript.add(line);
      }
    }
    return transcript;
  }

  /** Leaves out a last line that the process is still writing. */
  private Stream<String> linesOf(String name) throws IOException {
    String output = Files.readString(outputOf(name));
    return output.substring(0, output.lastIndexOf('\n') + 1).lines();
  }

  private Path outputOf(String name) {
    return folder.resolve(name + ".out");
  }
}
