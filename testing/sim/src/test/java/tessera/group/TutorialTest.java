package tessera.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.Submission;

/**
 * Plays the examples of {@code docs/virtual-synchrony.md}, and fails if a trace on that page
 * differs from what happens. Each step waits for an event and not for a time.
 */
@SuppressWarnings("NullAway.Init") // Every story calls begin first.
final class TutorialTest extends GroupScenario {
  private static final String AURORA = "Aurora";
  private static final String BOREAS = "Boreas";

  private final Map<String, Submission> bookings = new HashMap<>();
  private Narrator story;

  @Test
  void viewsAreDeliveredAmongTheEdits() throws IOException {
    begin(THREE);

    story.step("1. Ines books Aurora through E.", () -> confirm(AURORA, E, D, E, F));
    story.step(
        "2. D is cut off from the others.",
        () -> {
          fleet.isolate(D);
          awaitView(E, F);
        });
    story.step("3. Omar books Boreas through F.", () -> confirm(BOREAS, F, E, F));
    story.step(
        "4. The network heals.",
        () -> {
          network.heal();
          awaitView(D, E, F);
        });

    assertThePageShowsThisAs("views");
  }

  @Test
  void theSequencerDecidesARace() throws IOException {
    begin(THREE);

    story.step(
        "1. Omar asks F for berth B1 for Boreas. F's datagrams to D are held up.",
        () -> {
          network.hold(F, D);
          book(BOREAS, "B1", F);
          fleet.runFor(MOMENT);
        });
    story.step("2. Ines asks E for the same berth for Aurora.", () -> confirm(AURORA, E, D, E, F));
    story.step(
        "3. F's datagrams arrive.",
        () -> {
          network.repairOneWay(F, D);
          awaitDelivery(BOREAS, D, E, F);
          awaitSync(BOREAS, D, E, F);
          awaitAnswer(BOREAS);
        });

    assertThePageShowsThisAs("ordering");
  }

  @Test
  void anEditIsDeliveredOnceItIsSafeAndBeforeItIsStable() throws IOException {
    begin(THREE);

    story.step(
        "1. D's datagrams to E and F are held up. Ines books Aurora through D.",
        () -> {
          network.hold(D, E);
          network.hold(D, F);
          book(AURORA, "B1", D);
          awaitSync(AURORA, D);
          fleet.runFor(MOMENT);
        });
    story.step(
        "2. They reach E. Aurora is safe.",
        () -> {
          network.repairOneWay(D, E);
          awaitDelivery(AURORA, D, E);
          awaitAnswer(AURORA);
        });
    story.step(
        "3. They reach F. Aurora is stable.",
        () -> {
          network.repairOneWay(D, F);
          awaitDelivery(AURORA, F);
          awaitSync(AURORA, F);
        });

    assertThePageShowsThisAs("safe");
  }

  @Test
  void theFlushCarriesAConfirmedEditIntoTheNextView() throws IOException {
    begin(THREE);

    story.step(
        "1. The link between D and E fails. Ines books Aurora through D.",
        () -> {
          network.cut(D, E);
          confirm(AURORA, D, D, F);
        });
    story.step(
        "2. D crashes.",
        () -> {
          fleet.crash(D);
          awaitView(E, F);
        });
    story.step(
        "3. Omar asks E for the same berth for Boreas.",
        () -> {
          book(BOREAS, "B1", E);
          awaitDelivery(BOREAS, E, F);
          awaitAnswer(BOREAS);
        });

    assertThePageShowsThisAs("flush");
  }

  @Test
  void anEditBeyondTheCutIsDroppedAndSentAgain() throws IOException {
    begin(THREE);

    story.step(
        "1. D is cut off. Before it notices, Ines books Aurora through it.",
        () -> {
          fleet.isolate(D);
          book(AURORA, "B1", D);
          awaitView(E, F);
          awaitAnswer(AURORA);
        });
    story.step("2. Omar books Boreas through E, at another berth.", () -> confirm(BOREAS, E, E, F));
    story.step(
        "3. The network heals.",
        () -> {
          network.heal();
          awaitDelivery(AURORA, D, E, F);
          awaitSync(AURORA, D, E, F);
        });

    assertThePageShowsThisAs("cut");
  }

  @Test
  void aMajorityOfTheViewIsNotEnough() throws IOException {
    begin(FIVE);

    story.step(
        "1. H is cut off, and later G.",
        () -> {
          network.partition(List.of(H));
          awaitView(D, E, F, G);
          network.partition(List.of(G));
          awaitView(D, E, F);
        });
    story.step(
        "2. The network splits into D E and F G H. Ines books Aurora through D.",
        () -> {
          network.heal();
          network.partition(List.of(D, E));
          book(AURORA, "B1", D);
          awaitView(F, G, H);
          awaitAnswer(AURORA);
        });
    story.step(
        "3. Omar asks F for the same berth for Boreas.",
        () -> {
          book(BOREAS, "B1", F);
          awaitDelivery(BOREAS, F, G, H);
          awaitAnswer(BOREAS);
        });

    assertThePageShowsThisAs("roster");
  }

  @Override
  void begin(FleetLayout layout) {
    super.begin(layout);
    story = new Narrator(fleet, board);
  }

  /** Asks once for the berth, always for the same hours. */
  private void book(String ship, String berth, ServerId via) {
    Submission edit =
        fleet.planner(ship).via(via).withAttempts(1).submit(board, Ops.book(ship, berth, 0, 600));
    bookings.put(ship, edit);
    story.follow(edit, ship);
  }

  /** Books a ship at a berth of its own, and waits until these members have finished with that. */
  private void confirm(String ship, ServerId via, ServerId... members) {
    book(ship, ship.equals(AURORA) ? "B1" : "B2", via);
    awaitDelivery(ship, members);
    awaitSync(ship, members);
    awaitAnswer(ship);
  }

  private void awaitView(ServerId... members) {
    fleet.runUntil(() -> board.hasView(members));
  }

  private void awaitSync(String ship, ServerId... members) {
    fleet.runUntil(() -> Stream.of(members).allMatch(id -> story.hasSynced(id, bookingOf(ship))));
  }

  private void awaitDelivery(String ship, ServerId... members) {
    fleet.runUntil(
        () -> {
          board.deliverDeferred();
          return Stream.of(members).allMatch(id -> story.hasDelivered(id, bookingOf(ship)));
        });
  }

  private void awaitAnswer(String ship) {
    fleet.runUntil(bookingOf(ship)::isAnswered);
  }

  private Submission bookingOf(String ship) {
    return requireNonNull(bookings.get(ship));
  }

  private void assertThePageShowsThisAs(String name) throws IOException {
    try (InputStream page = getClass().getResourceAsStream("/virtual-synchrony.md")) {
      Matcher block =
          Pattern.compile("<!-- trace: " + name + " -->\n```text\n(.*?)```", Pattern.DOTALL)
              .matcher(new String(requireNonNull(page).readAllBytes(), UTF_8));
      assertThat(block.find()).as("the page has the trace '%s':%n%s", name, story.text()).isTrue();
      assertThat(story.text()).isEqualTo(block.group(1));
    }
    recover();
  }
}
