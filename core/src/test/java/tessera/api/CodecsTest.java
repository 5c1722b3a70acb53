package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import tessera.app.SearchingApp;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.Build;
import tessera.base.ClusterId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;

class CodecsTest {
  private static final BoardMarks MARKS =
      new BoardMarks(3, Map.of("port", "rtm"), BoardMarks.Condition.DELETED);
  private static final EraId LATER = EraId.FIRST.then(9, -4);
  private static final SearchingApp.Search SEARCH = new SearchingApp.Search("Aur", "IMO", "93");
  private static final BoardSelection SELECTION =
      new BoardSelection("rtm-*", new BoardSelection.Part(3, 16), List.of("rtm-n*"));
  private static final BoardHead HEAD =
      new BoardHead(BoardHead.Trust.BUSY, 41, 9, LATER, 900, true);
  private static final FeedCursor CURSOR =
      new FeedCursor(
          -7,
          "rtm-*",
          SELECTION.part(),
          "rtm-b",
          new TreeMap<>(
              Map.of(
                  "rtm-a",
                  new FeedCursor.Place(FeedCursor.Stage.DELETED, LATER, 41),
                  "rtm-b",
                  FeedCursor.Place.awaiting(BoardHead.unknown(false), true),
                  "rtm-c",
                  new FeedCursor.Place(FeedCursor.Stage.AWAITS_PRESENT, LATER, 43))));
  private static final CatalogAnswer.State STATE =
      new CatalogAnswer.State("north", "json", LATER, 9, StateHash.ZERO, new byte[] {'1'}, true);
  private static final Event.Snapshot LABELLED =
      new Event.Snapshot("north", 4, StateHash.ZERO, 1, new byte[] {'1'}, List.of())
          .with(new BoardFacts("json", MARKS.labels()));

  private static final byte[] JSON = "{\"vessel\":\"Ægir\"}".getBytes(UTF_8);
  private static final StateHash HASH = new StateHash(-1, 2);
  private static final List<ServerId> SERVERS = List.of(new ServerId("s2"), new ServerId("s1"));
  private static final Eras ERAS = new Eras(Map.of("north", 1L, "south", Eras.tagOf(65, 77)));
  private static final EditId ID = new EditId("ines", "9f2c", 12);
  private static final List<Event.Held> HELD = List.of(new Event.Held(ID, JSON));
  private static final EraId ERA = EraId.FIRST.then(5, -1);
  private static final Event.Snapshot SNAPSHOT =
      new Event.Snapshot("north", 7, HASH, 3, JSON, HELD);
  private static final ServerId S1 = new ServerId("s1");
  private static final List<ServerId> SOME = List.of(S1, new ServerId("s2"));
  private static final BoardSpec SPEC = new BoardSpec("north", "json", 3, "oslo", SOME, "0f");
  private static final Report.Entry ENTRY =
      new Report.Entry("north", "json", "", true, "moving", 3, SOME, List.of(S1));
  private static final Report.KeptCopy COPY =
      new Report.KeptCopy("recovered-7.north", "north", S1, "json", 9L, null, 700, 1_799L);
  private static final Report.Vitals VITALS = new Report.Vitals(S1, 1, 2, 3, 4, 5);
  private static final Report.Replica REPLICA =
      new Report.Replica(
          S1,
          "north",
          1,
          "member",
          2,
          SOME,
          null,
          3,
          "ab",
          4,
          SOME,
          SOME,
          SOME,
          List.of("south"),
          5,
          SOME,
          SOME,
          List.of(new Report.Gap("north", 3, 4)),
          SOME,
          null,
          true);
  private static final Event.Edit EDIT =
      new Event.Edit(
          "north", 8, HASH, 3, "ines", "9f2c", 12, JSON, List.of("south"), 1_800_000_000_000L);

  private static final Standing STANDING =
      new Standing(S1, new Address("h", 1), ClusterId.of(7).descendant(1, 9), true);
  private static final Report.Introduction INTRODUCTION =
      new Report.Introduction(STANDING, List.of(STANDING));
  private static final Report.Holdings HOLDINGS =
      new Report.Holdings(
          S1, ClusterId.of(7), 11, List.of(new Report.Holdings.Board(4, "north", 1, 2, true)));

  private static final List<Report.Site> SITES =
      List.of(new Report.Site(S1, new Address("::1", 7400), "a"));

  @Test
  void anEditThatAMirrorLoggedInFormat10IsReadWithoutATime() {
    var logged = new Encoder().number(1).string("b").number(8).fixed64(1).fixed64(2).number(3);
    logged.string("ines").string("9f2c").number(12).bytes(JSON).number(0);
    var in = new Decoder(logged.number(77).toBytes());

    assertThat(EventCodec.read(in)).hasFieldOrPropertyWithValue("timeMillis", 0L);
    assertThat(in.number()).isEqualTo(77);
  }

  @Test
  void everyRequestSurvivesTheWire() {
    assertRoundTrips(
        Request.class,
        RequestCodec::write,
        RequestCodec::read,
        List.of(
            new CatalogRequest.ReadMarks("north"),
            new CatalogRequest.SetMarks("north", MARKS),
            new CatalogRequest.Relabel("north", MARKS.labels(), List.of("old")),
            new CatalogRequest.SetDeleted("north", true, false),
            new CatalogRequest.AskDeletionAge(7, 3),
            new Command.FindPurged("north"),
            new Command.FindRevision(List.of("replacement")),
            new Command.Since(41, new Command.Resize("north", 5)),
            new CatalogRequest.ReadRevision("north", List.of("deleted")),
            new CatalogRequest.Retain("north", 30, null),
            new CatalogRequest.Configure(41, new CatalogRequest.Retain("north", 0, true)),
            new CatalogRequest.ReadEdits("north", new EraMark(ERA, 41), 10, 2_000, true),
            new CatalogRequest.ReadState("north", OptionalLong.of(3)),
            new CatalogRequest.ReadEnd("north"),
            new CatalogRequest.Find("north", SEARCH),
            new CatalogRequest.SurveyHeads(
                List.of(new Report.Site(new ServerId("s1"), new Address("h", 7400), "a")),
                500,
                List.of(7),
                List.of(new CatalogRequest.SurveyHeads.Scan("rtm-*", SEARCH))),
            new CatalogRequest.ListBoards(SELECTION, List.of("port:rtm"), true, "a", 10),
            new Request.Referral(new CatalogRequest.ListHeads(SELECTION, true), 9),
            new CatalogRequest.ListHeads(SELECTION, true),
            new CatalogRequest.FollowHeads(SELECTION, false, new SurveyMark(-7, 3, 4), true),
            new CatalogRequest.SumHeads(List.of("trial-*"), "trial-1"),
            new CatalogRequest.ListCandidates(SELECTION, SEARCH),
            new CatalogRequest.Changes(SELECTION, CURSOR, true, 30),
            new CatalogRequest.Search(SELECTION, SEARCH),
            new Request.Edit(
                "ines",
                "9f2c",
                12,
                1_799_000_000_000L,
                10,
                List.of(new Request.Part("north", JSON))),
            new Request.Edit(
                "ines", "9f2c", 13, 1, 10, List.of(new Request.Part("north", JSON)), 12, false),
            new Request.Edit(
                "ines",
                "9f2c",
                14,
                1,
                10,
                List.of(
                    new Request.Part("north", JSON),
                    new Request.Part("south", JSON).seenAt(new EraMark(ERA, 9)))),
            new Request.EraCheck("north", ERA, 9),
            new Request.Read("north", OptionalLong.of(0)),
            new Request.Read("north", OptionalLong.empty()),
            new Request.Barrier("north"),
            new Request.History("north", 4, 100),
            new Request.Retention("north", 30, true),
            new Request.HistoryCopy(2, new Request.History("north", 4, 100), true),
            new Request.HistoryCopy(2, new Request.History("north", 4, 100)),
            new Request.CreateBoard("north", "berth-plan", 5, "rotterdam", SERVERS, JSON),
            new Request.FoundCluster(),
            new Request.Redo(),
            new Request.FoundCluster(Request.FoundCluster.Step.BEGIN_RESTORE, 7),
            new BackupRequest.ListBoards("north"),
            new BackupRequest.Copy("north"),
            new BackupRequest.Retain("north", 90),
            new Request.CreateBoard("north", "json", 3, "", List.of(), new byte[2], 90),
            new BackupRequest.Mark("north"),
            new BackupRequest.Trace("north"),
            new BackupRequest.ListServers(),
            new BackupRequest.Probe(List.of(STANDING.address())),
            new BackupRequest.Succeed(7, true, List.of(STANDING.address())),
            new BackupRequest.Tail("north", 40, 2),
            new BackupRequest.Enter(SPEC, -5),
            new BackupRequest.Enter(SPEC, -5, 70_000),
            new BackupRequest.Load("north", -5, 7, JSON),
            new BackupRequest.Load("north", -5, 7, JSON, 1 << 20),
            new BackupRequest.ListBoards("north", true),
            new BackupRequest.Retire(List.of("north", "south")),
            new BackupRequest.ReadHistory("north", 7, 100),
            new BackupRequest.LoadHistory("north", 5, 1L << 40, new byte[] {1, 2}),
            new BackupRequest.Open("north", -5),
            new Command.Status(),
            new Command.ListBoards(),
            new Command.ListCopies(),
            new Command.CheckCopy("recovered-7.north"),
            new Command.OfferCopy("recovered-7.north", "s1/7/1", "north", 5, 70, false, true),
            new Command.CopyPiece(
                "recovered-7.north", "s1/7/1", 2, Command.CopyPiece.Kind.HISTORY, JSON),
            new Command.FindCopies("north"),
            new Command.BorrowEdits("recovered-7.north", -5, "0", 3, 9),
            new Command.OfferEdits(7, S1, List.of(3L, Long.MAX_VALUE)),
            new Command.RecallEdits(7, "north", -5, "0", 3, 9, 2),
            new Command.DenyCopy("recovered-7.north", SOME),
            new Command.PlanCopies(S1, List.of("recovered-7.north")),
            new Command.LocateCopy("recovered-7.north"),
            new Command.Describe("north"),
            new Command.Drain(S1),
            new Command.Undrain(S1),
            new Command.FinalizeUpgrade(),
            new Command.PauseReplacement(true),
            new Command.CheckStop(SOME),
            new Command.ClaimStop("s1/7/1", List.of(new Member(S1, 5))),
            new Command.Remove(S1),
            new Command.Meet(INTRODUCTION),
            new Command.SpreadFence(7, List.of(STANDING)),
            new Command.ShowHoldings(),
            new Command.JoinLate(7, new Report.ServerHoldings(S1, List.of(HOLDINGS))),
            new Command.TakeCluster(HOLDINGS, STANDING, List.of(4), SITES),
            new Command.AdoptServers(SOME, true, false),
            new Command.Resize("north", 5),
            new Command.Delete("north"),
            new Command.Vouch(S1, "north", true),
            new Command.AcceptLoss(SOME, Command.ALL_BOARDS, true),
            new Command.Survey(SOME, List.of(new Command.Survey.Subject(7, 2)), 750, SITES),
            new Request.Referral(new Command.Locate("north", true), 750),
            new Command.Locate("north", false),
            new Command.Follow(S1, List.of(7)),
            new Command.Join(S1, new Address("g", 7400), "a", List.of(new Address("h", 7400))),
            new Request.Batch(List.of(new Request.Barrier("north"))),
            new Request.Referral(new Request.Batch(List.of(new Request.Barrier("north"))), 750),
            new Command.Recall(new MultiBoardStep.Remind("north", ID, 1_799, "south", 5, 0, 4)),
            new Command.ListSites(),
            new Command.Bypass(),
            new Command.ClaimRebuild(SITES.get(0), 3),
            new Command.ListServers(),
            new Command.ListRosters("north"),
            new Command.Rescue(List.of(new Command.Rescue.Order(4, 2))),
            new Command.ForceDirectory(2, SOME, ClusterId.of(7).descendant(1, 9)),
            new Request.ReadCut(List.of("north", "south")),
            new MultiBoardStep.Ask("south", ID, 1_799, List.of("north", "south"), 4, JSON),
            new MultiBoardStep.Ask(
                "south", ID, 1_799, List.of("north", "south"), 4, JSON, ERAS, -77),
            new MultiBoardStep.Commit("south", ID, 5, 8, Eras.FIRST, -3),
            new MultiBoardStep.Release("south", ID, 5, 2, ERAS),
            new MultiBoardStep.Remind("north", ID, 1_799, "south", 5, 7, 4, ERAS, -77),
            new MultiBoardStep.Tally("south", "north"),
            new Command.FindEra("north"),
            new MultiBoardStep.Fence("south", ID),
            new MultiBoardStep.Inquire("south", ID, Fingerprint.NONE),
            new MultiBoardStep.Inquire("south", ID, -3),
            new MultiBoardStep.Revoke("south", ID, 4, Eras.FIRST.with("north", 2)),
            new MultiBoardStep.Verify("south", ID, -3, 7),
            new MultiBoardStep.LookUp("south", ID, -3),
            new MultiBoardStep.HandOver(
                "south",
                List.of(
                    new MultiBoardStep.HandOver.Move(
                        ID, 9, -3, new Answer.Confirmed(Map.of("north", 4L, "south", 2L))))),
            new MultiBoardStep.Commit("south", 5, 8),
            new MultiBoardStep.Release("south", 5),
            new MultiBoardStep.Commit("south", new EditId("ines", "tab", 3), 5, 8),
            new MultiBoardStep.Release("south", new EditId("ines", "tab", 3), 5, 2),
            new Request.Edit(
                "ines",
                "tab",
                3,
                1_799,
                0,
                List.of(new Request.Part("north", new byte[] {'1'}).onlyAt(41))),
            new PastRequest.AtSeq("north", 41),
            new PastRequest.AsOf("north", 1_799),
            new PastRequest.Oldest("north", 3),
            new PastRequest.Present("north"),
            new PastRequest.Reach("north"),
            new PastRequest.WithBases("north", 41, 9),
            new PastRequest.Filter("north", -1, 9, 1_799, -1, "ines", "c17", true, null),
            new MultiBoardStep.Remind("north", ID, 1_799, "south", 5, 7, 4)));
  }

  @Test
  void everyAnswerSurvivesTheWire() {
    assertRoundTrips(
        Answer.class,
        AnswerCodec::write,
        AnswerCodec::read,
        List.of(
            new CatalogAnswer.Marks("north", MARKS, true),
            new CatalogAnswer.Run(ERA, List.of(), 41, CatalogAnswer.Run.End.DELETED),
            new CatalogAnswer.Jump(7),
            new CatalogAnswer.Revision(41, 250),
            new CatalogAnswer.Sums(List.of(new CatalogAnswer.Sums.Sum(2, 70_000, 1)), true),
            STATE,
            new CatalogAnswer.Surveyed(
                List.of(
                    new CatalogAnswer.Surveyed.Word(
                        7, 1, HEAD, -5, 140, MARKS.labels(), List.of(2)))),
            new CatalogAnswer.Heads(
                List.of(new CatalogAnswer.Heads.Entry("north", "json", HEAD, MARKS.labels())),
                "north",
                true,
                false),
            new CatalogAnswer.FeedHeads(
                new CatalogAnswer.Heads(
                    List.of(new CatalogAnswer.Heads.Entry("north", "", HEAD, MARKS.labels())),
                    "",
                    true,
                    true),
                new CatalogAnswer.FeedHeads.Routes(
                    List.of(
                        List.of(new Report.Site(new ServerId("s1"), new Address("h", 7400), "a"))),
                    List.of(1)),
                new SurveyMark(-7, 3, 4),
                false),
            new CatalogAnswer.Page(
                List.of(
                    new FeedEvent.State(FeedEvent.State.Reason.JUMP, STATE),
                    new FeedEvent.Fate("north", FeedEvent.Fate.Type.PURGED)),
                CURSOR,
                3,
                List.of("south")),
            new CatalogAnswer.Matches(
                List.of(new CatalogAnswer.Matches.Match("north", 4, "c1", new byte[] {'1'})),
                true,
                false,
                List.of("south")),
            new Answer.Found(LABELLED),
            new Answer.Cut(List.of(LABELLED)),
            new Answer.Confirmed(Map.of("north", 42L, "south", 7L)),
            new Answer.Rejected("south", 6, "overlap", "with Aurora"),
            new Answer.Edits(List.of(), Map.of(7L, new byte[] {1, 2}), 9),
            new Answer.Past("north", "json", 41, StateHash.ZERO, 1_799, new byte[] {'1'}),
            new Answer.Refused(Answer.Refused.Reason.CATCHING_UP, "soon", 100),
            new Answer.Unknown("lost"),
            new Answer.Invalid(Answer.Invalid.Reason.GONE, "too old"),
            new Answer.Found(SNAPSHOT),
            new Answer.Found(SNAPSHOT.inEra(ERA)),
            new Answer.Cut(List.of(SNAPSHOT, SNAPSHOT.inEra(ERA))),
            new Answer.Reached(9),
            new Answer.Edits(List.of(EDIT)),
            new Answer.Lacking(40, Answer.Lacking.Why.GONE),
            new Answer.Lacking(40, Answer.Lacking.Why.UNCONFIRMED),
            new Answer.PackedEdits(7, 2, new byte[] {1, 2, 3}),
            new Answer.Created(true),
            new Answer.Watching(),
            new Answer.Marked(
                7,
                HASH,
                new DedupWatermarks(
                    1,
                    List.of(new DedupWatermarks.Client("c", 4, 5)),
                    List.of(new DedupWatermarks.Tombstone(7, 8, 9, 10)))),
            new Answer.Listing(
                List.of(new Answer.Listing.Entry(SPEC, SOME)), SERVERS, List.of("json"), 7, true),
            new Answer.Cut(List.of(SNAPSHOT)),
            new Answer.Batch(List.of(new Answer.Reached(9), new Answer.Unknown("lost"))),
            new Answer.Voted(5, 2),
            new Answer.Verdict(8, ERAS),
            new Report.Tally(
                9,
                List.of("east"),
                List.of(new Report.Tally.Run(0, 2, 3, -4, List.of(new Report.Tally.Span(5, 8)))),
                List.of(ID),
                false,
                true,
                false,
                true),
            new Report.Retention("north", 30, 5),
            new Report.Provenance(4, 9, "0@4", 1_000),
            new Report.Accepted("done"),
            INTRODUCTION,
            new Report.ServerHoldings(S1, List.of(HOLDINGS)),
            new Report.Adoption(
                true, SOME, List.of(new Report.Adoption.Effect(S1, "north", "frozen"))),
            new Report.Sites(SITES),
            new Report.Claimants(SITES, SITES),
            new Report.ClaimedStops(List.of(new Member(S1, 5))),
            new Report.Roll(SITES, SITES),
            new Report.Location("berth-plan", 4, 2, SOME, true, SITES),
            new Report.Rosters(Map.of("north", SOME), null),
            new Report.Rescue(true, List.of("north"), "beware"),
            new Report.Boards(List.of(ENTRY, COPY.asEntry())),
            new Report.Copies(List.of(COPY)),
            new Report.CopyHeld(false, 70, 3),
            new Report.CopyPlan(
                List.of(
                    new Report.CopyPlan.Order("recovered-7.north", true, 1, List.of(), List.of()))),
            new Report.Board(
                ENTRY,
                2,
                S1,
                List.of(REPLICA),
                SOME,
                List.of(
                    new HalfMove(
                        "ines", "tab", 3, Map.of("east", 7L), List.of("north"), List.of("west"))),
                List.of(new HalfMove.Unchecked("west", "it did not answer"))),
            new Report.Findings(List.of(VITALS), List.of(REPLICA)),
            new Report.Fleet(
                S1,
                List.of(
                    new Report.Server(
                        S1, "h:1", "a", "active", "up", 0, 1, 2, VITALS, Build.named("1.0"))),
                SOME,
                1,
                SOME,
                List.of(new Report.Trouble("north", "in_doubt", SOME, List.of("south"))),
                List.of(new Report.Progress("drain", "s1", 7)),
                true,
                1,
                List.of(ENTRY),
                List.of("north"),
                List.of(COPY),
                List.of(REPLICA),
                SOME,
                List.of(new Report.Foreigner(S1, "h:1", "rival", true, false)),
                11,
                true,
                SOME,
                List.of(new Report.Copying("north", SOME)),
                List.of(new Report.Gap("north", 3, 4)),
                SOME,
                List.of(new Report.SlowBoard("north", SOME)),
                SOME,
                SOME,
                new Report.Reserve(40, new Report.Outlook(52, true), null),
                SOME),
            new Report.StopCheck(
                false,
                1,
                List.of(new Report.StopCheck.Board("north", SOME, SOME)),
                new Report.Outlook(85, false)),
            Answer.Verdict.WAIT));
  }

  @Test
  void aBackupGetsEditsAsTheReleaseOfFormat10SentThem() {
    byte[] released =
        HexFormat.of()
            .parseHex(
                "0702027331ea07eb03000000000000ec03000000000000ed07027336027337f007035b395d020373"
                    + "31300373313103733132f507f603000000000000f703000000000000f8070373313703733138fb07"
                    + "045b32305d020373323103733232");
    var out = new Encoder();

    AnswerCodec.writeForBackup(AnswerCodec.read(new Decoder(released)), out);

    assertThat(out.toBytes()).isEqualTo(released);
  }

  @Test
  void everyEventSurvivesTheWire() {
    assertRoundTrips(
        Event.class,
        EventCodec::write,
        EventCodec::read,
        List.of(
            new Event.Deleted("north"),
            SNAPSHOT,
            EDIT,
            new Event.View("north", 4, 8, SERVERS),
            new Event.Stalled("north", "cut off"),
            new Event.Live("north"),
            new Event.Ended("north"),
            new Event.Pending("north", HELD)));
  }

  @Property
  void anyBytesDecodeOrAreMalformed(@ForAll byte kind, @ForAll byte[] bytes) {
    if (bytes.length > 0) {
      bytes[0] = (byte) Math.floorMod(kind, 14);
    }
    for (Function<Decoder, ?> reader :
        List.<Function<Decoder, ?>>of(RequestCodec::read, AnswerCodec::read, EventCodec::read)) {
      try {
        assertThat(reader.apply(new Decoder(bytes))).isNotNull();
      } catch (MalformedException expected) {
        // The only way in which decoding may fail.
      }
    }
  }

  private static <T> void assertRoundTrips(
      Class<T> type, BiConsumer<T, Encoder> write, Function<Decoder, T> read, List<T> samples) {
    assertThat(samples.stream().<Class<?>>map(Object::getClass))
        .containsAll(kindsOf(type).toList());
    for (T sample : samples) {
      var out = new Encoder();
      write.accept(sample, out);
      var in = new Decoder(out.toBytes());
      assertThat(read.apply(in))
          .usingRecursiveComparison()
          .ignoringCollectionOrderInFields("seqs")
          .isEqualTo(sample);
      assertThat(in.remaining()).isZero();
    }
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(CodecsTest::kindsOf)
        : Stream.of(type);
  }
}
