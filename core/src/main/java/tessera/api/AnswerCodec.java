package tessera.api;

import static tessera.base.Invariants.invariant;

import java.util.Map;
import java.util.TreeMap;
import tessera.api.Answer.Lacking.Why;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.ServerId;

/** Encodes and decodes an {@link Answer} for transport between servers. */
public final class AnswerCodec {
  private enum Kind {
    CONFIRMED,
    REJECTED,
    REFUSED,
    UNKNOWN,
    INVALID,
    FOUND,
    REACHED,
    UNTIMED_EDITS,
    CREATED,
    WATCHING,
    CUT,
    VOTED,
    VERDICT,
    REPORT,
    MARKED,
    LISTING,
    BATCH,
    LACKING,
    EDITS,
    /** Only format 12 has it, in answer to a request that this build never makes. */
    REDO_POINT,
    EXPIRED_HISTORY,
    CONFIRMED_AS,
    FOUND_IN_ERA,
    CUT_IN_ERAS,
    EDITS_WITH_BASES,
    PAST,
    CATALOG,
    FOUND_WITH_FACTS,
    CUT_WITH_FACTS,
    PACKED_EDITS,
    UNCONFIRMED_HISTORY
  }

  private static final Kind[] KINDS = Kind.values();

  private AnswerCodec() {}

  public static void write(Answer answer, Encoder out) {
    if (answer instanceof Answer.Confirmed confirmed) {
      Map<String, Long> seqs = confirmed.seqs();
      EditId appliedAs = confirmed.appliedAs();
      out.choice(appliedAs == null ? Kind.CONFIRMED : Kind.CONFIRMED_AS).number(seqs.size());
      boolean isSorted = seqs.size() == 1 || seqs instanceof TreeMap;
      for (var seq : (isSorted ? seqs : new TreeMap<>(seqs)).entrySet()) {
        out.string(seq.getKey()).number(seq.getValue());
      }
      if (appliedAs != null) {
        appliedAs.write(out);
      }
    } else if (answer instanceof Answer.Rejected rejected) {
      out.choice(Kind.REJECTED).string(rejected.board()).number(rejected.seq());
      out.string(rejected.reason()).string(rejected.message());
    } else if (answer instanceof Answer.Refused refused) {
      out.choice(Kind.REFUSED).choice(refused.reason());
      out.string(refused.message()).number(refused.retryAfterMillis());
    } else if (answer instanceof Answer.Unknown unknown) {
      out.choice(Kind.UNKNOWN).string(unknown.message());
    } else if (answer instanceof Answer.Invalid invalid) {
      out.choice(Kind.INVALID)
          .choice(invalid.reason())
          .string(invalid.comeback().encode(invalid.message()));
    } else if (answer instanceof CatalogAnswer catalog) {
      catalog.write(out.choice(Kind.CATALOG));
    } else if (answer instanceof Answer.Found found && found.snapshot().facts() != null) {
      EventCodec.writeSnapshotWithFacts(found.snapshot(), out.choice(Kind.FOUND_WITH_FACTS));
    } else if (answer instanceof Answer.Cut cut
        && cut.boards().stream().anyMatch(board -> board.facts() != null)) {
      out.choice(Kind.CUT_WITH_FACTS).list(cut.boards(), EventCodec::writeSnapshotWithFacts);
    } else if (answer instanceof Answer.Found found && found.snapshot().namesEra()) {
      EventCodec.writeSnapshotInEra(found.snapshot(), out.choice(Kind.FOUND_IN_ERA));
    } else if (answer instanceof Answer.Found found) {
      EventCodec.writeSnapshot(found.snapshot(), out.choice(Kind.FOUND));
    } else if (answer instanceof Answer.Reached reached) {
      out.choice(Kind.REACHED).number(reached.seq());
    } else if (answer instanceof Answer.Edits edits) {
      writeEdits(edits, out);
    } else if (answer instanceof Answer.Past past) {
      out.choice(Kind.PAST).string(past.board()).string(past.app()).number(past.seq());
      EventCodec.writeHash(past.hash(), out);
      out.number(past.timeMillis()).bytes(past.stateJson());
    } else if (answer instanceof Answer.PackedEdits packed) {
      out.choice(Kind.PACKED_EDITS).number(packed.lineage()).number(packed.count());
      out.bytes(packed.parcel());
    } else if (answer instanceof Answer.Lacking lacking) {
      writeLacking(lacking, out);
    } else if (answer instanceof Answer.Created created) {
      out.choice(Kind.CREATED).flag(created.fresh());
    } else if (answer instanceof Answer.Cut cut
        && cut.boards().stream().anyMatch(Event.Snapshot::namesEra)) {
      out.choice(Kind.CUT_IN_ERAS).list(cut.boards(), EventCodec::writeSnapshotInEra);
    } else if (answer instanceof Answer.Cut cut) {
      out.choice(Kind.CUT).list(cut.boards(), EventCodec::writeSnapshot);
    } else if (answer instanceof Report report) {
      out.choice(Kind.REPORT).bytes(FleetJson.write(report));
    } else if (answer instanceof Answer.Voted voted) {
      out.choice(Kind.VOTED).number(voted.timestamp()).number(voted.era());
    } else if (answer instanceof Answer.Verdict verdict) {
      Eras.writeOptional(verdict.eras(), out.choice(Kind.VERDICT).number(verdict.timestamp()));
    } else if (answer instanceof Answer.Marked marked) {
      EventCodec.writeHash(marked.hash(), out.choice(Kind.MARKED).number(marked.seq()));
      marked.judged().write(out);
    } else if (answer instanceof Answer.Listing listing) {
      out.choice(Kind.LISTING).list(listing.boards(), AnswerCodec::writeListed);
      out.list(listing.servers(), ServerId::write)
          .list(listing.apps(), (app, to) -> to.string(app))
          .fixed64(listing.cluster())
          .flag(listing.isRestoring())
          .list(listing.retired(), (name, to) -> to.string(name));
    } else if (answer instanceof Answer.Batch batch) {
      out.choice(Kind.BATCH).list(batch.answers(), AnswerCodec::write);
    } else {
      invariant(answer instanceof Answer.Watching, "every answer has an encoding");
      out.choice(Kind.WATCHING);
    }
  }

  /**
   * Encodes an answer for {@code tessera backup}, which may be of an earlier release. It leaves out
   * the edits' times and a state's era, which such a command cannot read.
   */
  public static void writeForBackup(Answer answer, Encoder out) {
    if (answer instanceof Answer.Edits edits) {
      out.choice(Kind.UNTIMED_EDITS).list(edits.events(), EventCodec::writeUntimedEdit);
    } else if (answer instanceof Answer.Found found) {
      EventCodec.writeSnapshot(found.snapshot(), out.choice(Kind.FOUND));
    } else if (answer instanceof Answer.Batch batch) {
      out.choice(Kind.BATCH).list(batch.answers(), AnswerCodec::writeForBackup);
    } else {
      write(answer, out);
    }
  }

  /** Tells this of an encoded answer without reading it. */
  public static boolean isConfirmation(byte[] answer) {
    return answer.length > 0 && answer[0] == Kind.CONFIRMED.ordinal();
  }

  public static Answer read(Decoder in) {
    return read(in.choice(KINDS), in);
  }

  private static Answer readBatched(Decoder in) {
    Kind kind = in.choice(KINDS);
    if (kind == Kind.BATCH) {
      throw new MalformedException("batches are not nested");
    }
    return read(kind, in);
  }

  private static Answer read(Kind kind, Decoder in) {
    return switch (kind) {
      case BATCH -> new Answer.Batch(in.list(AnswerCodec::readBatched));
      case CONFIRMED -> new Answer.Confirmed(readSeqs(in));
      case CONFIRMED_AS -> new Answer.Confirmed(readSeqs(in), EditId.read(in));
      case REJECTED -> new Answer.Rejected(in.string(), in.number(), in.string(), in.string());
      case REFUSED ->
          new Answer.Refused(in.choice(Answer.Refused.Reason.values()), in.string(), in.int31());
      case UNKNOWN -> new Answer.Unknown(in.string());
      case INVALID -> Comeback.decode(in.choice(Answer.Invalid.Reason.values()), in.string());
      case FOUND -> new Answer.Found(EventCodec.readSnapshot(in));
      case FOUND_IN_ERA -> new Answer.Found(EventCodec.readSnapshotInEra(in));
      case CUT_IN_ERAS -> new Answer.Cut(in.list(EventCodec::readSnapshotInEra));
      case CATALOG -> CatalogAnswer.read(in);
      case FOUND_WITH_FACTS -> new Answer.Found(EventCodec.readSnapshotWithFacts(in));
      case CUT_WITH_FACTS -> new Answer.Cut(in.list(EventCodec::readSnapshotWithFacts));
      case REACHED -> new Answer.Reached(in.number());
      case EDITS -> new Answer.Edits(in.list(EventCodec::readEdit));
      case EDITS_WITH_BASES ->
          new Answer.Edits(in.list(EventCodec::readEdit), readBases(in), in.number());
      case PAST ->
          new Answer.Past(
              in.string(),
              in.string(),
              in.number(),
              EventCodec.readHash(in),
              in.number(),
              in.bytes());
      case UNTIMED_EDITS -> new Answer.Edits(in.list(EventCodec::readUntimedEdit));
      case PACKED_EDITS -> new Answer.PackedEdits(in.number(), in.int31(), in.bytes());
      case LACKING -> readLacking(in, Why.MISSING, Why.GONE);
      case EXPIRED_HISTORY -> readLacking(in, Why.EXPIRED, Why.EXPIRED);
      case UNCONFIRMED_HISTORY -> readLacking(in, Why.UNCONFIRMED, Why.UNCONFIRMED);
      case REDO_POINT -> throw new MalformedException("an answer to a redo");
      case CREATED -> new Answer.Created(in.flag());
      case WATCHING -> new Answer.Watching();
      case CUT -> new Answer.Cut(in.list(EventCodec::readSnapshot));
      case VOTED -> new Answer.Voted(in.number(), in.number());
      case VERDICT -> new Answer.Verdict(in.number(), Eras.readOptional(in));
      case MARKED ->
          new Answer.Marked(in.number(), EventCodec.readHash(in), DedupWatermarks.read(in));
      case LISTING ->
          new Answer.Listing(
              in.list(AnswerCodec::readListed),
              in.list(ServerId::read),
              in.list(Decoder::string),
              in.fixed64(),
              in.flag(),
              in.list(Decoder::string));
      case REPORT -> FleetJson.readReport(in.bytes());
    };
  }

  private static void writeEdits(Answer.Edits edits, Encoder out) {
    boolean isPlain = edits.bases().isEmpty() && edits.next() == Answer.Edits.END;
    out.choice(isPlain ? Kind.EDITS : Kind.EDITS_WITH_BASES);
    out.list(edits.events(), EventCodec::writeEdit);
    if (!isPlain) {
      var bases = new TreeMap<>(edits.bases()).entrySet();
      out.list(bases, (base, to) -> to.number(base.getKey()).bytes(base.getValue()));
      out.number(edits.next());
    }
  }

  private static Map<Long, byte[]> readBases(Decoder in) {
    var bases = new TreeMap<Long, byte[]>();
    for (int left = in.int31(); left > 0; left--) {
      bases.put(in.number(), in.bytes());
    }
    return bases;
  }

  private static Map<String, Long> readSeqs(Decoder in) {
    var seqs = new TreeMap<String, Long>();
    for (int left = in.int31(); left > 0; left--) {
      seqs.put(in.string(), in.number());
    }
    return seqs;
  }

  private static void writeListed(Answer.Listing.Entry board, Encoder out) {
    board.spec().write(out);
    out.list(board.roster(), ServerId::write);
  }

  private static Answer.Listing.Entry readListed(Decoder in) {
    return new Answer.Listing.Entry(BoardSpec.read(in), in.list(ServerId::read));
  }

  private static void writeLacking(Answer.Lacking lacking, Encoder out) {
    Why why = lacking.why();
    out.choice(
        switch (why) {
          case MISSING, GONE -> Kind.LACKING;
          case UNCONFIRMED -> Kind.UNCONFIRMED_HISTORY;
          case EXPIRED -> Kind.EXPIRED_HISTORY;
        });
    out.number(lacking.lastOrdinal()).flag(why == Why.GONE || why == Why.EXPIRED);
  }

  private static Answer readLacking(Decoder in, Why ifWanted, Why ifGone) {
    return new Answer.Lacking(in.number(), in.flag() ? ifGone : ifWanted);
  }
}
