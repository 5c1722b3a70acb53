package tessera.server.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tessera.app.App;
import tessera.app.State;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.migration.TrailingFields;
import tessera.berthplan.BerthPlanApp;
import tessera.board.machine.BoardMessage;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.Admissions;
import tessera.group.message.LogEntry;
import tessera.jsondoc.JsonApp;

/** Holds the formats to those of the latest release, by the rules of {@code docs/formats.md}. */
final class GoldenBytesTest {
  private static final Path GOLDEN = Path.of("../release/golden-bytes.txt");

  /** The versions of the last release from which an upgrade may stop all servers. */
  private static final List<String> LAST_WITH_A_FULL_STOP = List.of("wire 7 7", "disk 10 10");

  /** The versions, and then the samples. */
  private static final List<String> NOW = new ArrayList<>();

  @BeforeAll
  static void sampleEveryFormat() throws ReflectiveOperationException {
    NOW.add("wire " + Formats.WIRE.oldest() + " " + Formats.WIRE.newest());
    NOW.add("disk " + Formats.OLDEST_WRITTEN + " " + Formats.DISK.newest());
    new Codecs().samples().forEach(sample -> NOW.add(sample.line()));
    Recordings.samples().forEach(sample -> NOW.add(sample.line()));
    NOW.add(
        stateOf(
            new BerthPlanApp(),
            "{'berths':['B1'],'cranes':['C1']}",
            "[{'op':'book','call':{'id':'c','vessel':'Å','berth':'B1','cranes':['C1'],'start':1,'end':2}}]"));
    NOW.add(stateOf(new JsonApp(), "{'a':[1.50,null]}", "[{'op':'add','path':'/b','value':'é'}]"));
  }

  @Test
  void noFormatHasChangedWithoutItsVersion() throws Exception {
    assertThat(complaints(Files.readAllLines(GOLDEN), NOW)).as("see docs/formats.md").isEmpty();
    // Recording fixes the formats that later builds are compared with. It is off because it would
    // move that baseline in every build. Only release/name turns it on. The gain was not measured.
    // See journal/decisions/format-versions.md.
    if ("record".equals(System.getProperty("tessera.golden"))) {
      Files.write(GOLDEN, NOW);
    }
  }

  /** Whatever the versions, since a log may hold such a record for years. */
  @Test
  void whatTheReleaseLoggedIsReadAndWrittenBackUnchanged() throws IOException {
    assertRoundTrips("group.message.LogEntry$", LogEntry::read, LogEntry::write);
    assertRoundTrips("group.message.Admissions ", Admissions::read, Admissions::write);
    assertRoundTrips("group.api.Roster ", Roster::read, Roster::write);
    assertRoundTrips("group.api.View ", View::read, View::write);
  }

  /** Today's form has the release's fields in their places, and a zero for each that it lacked. */
  @Test
  void theMessagesThatTheReleaseLoggedAreReadWhole() throws IOException {
    for (String kind :
        List.of("Create", "Edit", "Decide", "Seal", "Forget", "Retain", "Rebase", "Imported")) {
      for (byte[] specimen : specimensOf("board.machine.BoardMessage$" + kind)) {
        byte[] logged = new Decoder(specimen).bytes();
        int format = Math.max(BoardMessage.formatOf(logged), Formats.FIRST_VERSIONED);
        byte[] written = BoardMessage.read(logged).toBytes(format);
        if (BoardMessage.formatOf(logged) == TrailingFields.FORMAT) {
          logged = Arrays.copyOf(logged, Math.max(logged.length, written.length));
          logged[0] |= 0x20; // Format 11, above the kind.
        }
        assertThat(written).as(kind).isEqualTo(logged);
      }
    }
  }

  /** Clients compute these hashes too, so no version may change them unnoticed. */
  @Test
  void theAppsHashTheirStatesAsTheReleaseDid() throws IOException {
    assertThat(Files.readAllLines(GOLDEN)).containsAll(NOW.subList(NOW.size() - 2, NOW.size()));
  }

  private static <T> void assertRoundTrips(
      String name, Function<Decoder, T> reader, BiConsumer<T, Encoder> writer) throws IOException {
    for (byte[] logged : specimensOf(name)) {
      var out = new Encoder();
      writer.accept(reader.apply(new Decoder(logged)), out);
      assertThat(out.toBytes()).as(name).isEqualTo(logged);
    }
  }

  private static List<byte[]> specimensOf(String name) throws IOException {
    List<byte[]> specimens =
        Files.readAllLines(GOLDEN).stream()
            .filter(it -> it.startsWith("both " + name))
            .map(it -> HexFormat.of().parseHex(Sample.parse(it).content().substring(2)))
            .toList();
    assertThat(specimens).as(name).isNotEmpty();
    return specimens;
  }

  @Test
  void aChangedMessageIsNoticedUnlessTheWireVersionIsRaised() {
    List<String> changed = with(NOW, "wire liveness.Heartbeat ", "wire liveness.Heartbeat 0x00");

    assertThat(complaints(NOW, NOW)).isEmpty();
    assertThat(complaints(NOW, changed)).hasSize(2).allMatch(line -> line.contains("Heartbeat"));
    String raised = "wire " + Formats.WIRE.oldest() + " " + (Formats.WIRE.newest() + 1);
    assertThat(complaints(NOW, with(changed, NOW.get(0), raised))).isEmpty();
  }

  @Test
  void aChangedEntryNeedsTheDiskVersionToo() {
    List<String> changed =
        with(NOW, "both group.message.LogEntry$TokenPass ", "both group.message.LogEntry 0x00");
    String raised = "wire " + Formats.WIRE.oldest() + " " + (Formats.WIRE.newest() + 1);

    assertThat(complaints(NOW, with(changed, NOW.get(0), raised))).isNotEmpty();
  }

  @Test
  void noReleaseMayLeaveTheOneBeforeBehind() {
    assertThat(complaints(NOW, with(NOW, NOW.get(0), "wire 98 99"))).hasSize(1);
    assertThat(complaints(NOW, with(NOW, NOW.get(1), "disk 99 99"))).hasSize(1);
  }

  private static List<String> complaints(List<String> released, List<String> now) {
    var complaints = new ArrayList<String>();
    for (int line = 0; line < 2; line++) {
      String[] was = released.get(line).split(" ", -1);
      String[] is = now.get(line).split(" ", -1);
      String medium = was[0];
      if (Integer.parseInt(is[1]) > Integer.parseInt(was[2])
          && !LAST_WITH_A_FULL_STOP.contains(released.get(line))) {
        complaints.add("the latest release can't read " + medium + " version " + is[1]);
      } else if (released.get(line).equals(now.get(line))) {
        lacking(now, released, medium).forEach(it -> complaints.add(medium + " was: " + it.line()));
        lacking(released, now, medium).forEach(it -> complaints.add(medium + " is:  " + it.line()));
      }
    }
    return complaints;
  }

  /** The samples in {@code others} that have no twin in {@code lines}. */
  private static List<Sample> lacking(List<String> lines, List<String> others, String medium) {
    var contents = new ArrayList<>(samples(lines, medium).map(Sample::content).toList());
    return samples(others, medium).filter(sample -> !contents.remove(sample.content())).toList();
  }

  private static Stream<Sample> samples(List<String> lines, String medium) {
    return lines.stream().skip(2).map(Sample::parse).filter(sample -> sample.isOn(medium));
  }

  private static List<String> with(List<String> lines, String start, String replacement) {
    assertThat(lines).anyMatch(line -> line.startsWith(start));
    return lines.stream().map(line -> line.startsWith(start) ? replacement : line).toList();
  }

  /** Replicas of two releases must agree on a state's hash, as well as on its text. */
  private static String stateOf(App app, String init, String ops) {
    State state = app.create(init.replace('\'', '"').getBytes(UTF_8));
    assertThat(state.apply(ops.replace('\'', '"').getBytes(UTF_8), 1)).isEmpty();
    return new Sample("both", app.name(), state.hash() + " " + new String(state.toJson(), UTF_8))
        .line();
  }
}
