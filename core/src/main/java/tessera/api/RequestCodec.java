package tessera.api;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.ServerId;

/** Encodes and decodes a {@link Request} for transport between servers. */
public final class RequestCodec {
  private enum Kind {
    EDIT,
    READ,
    BARRIER,
    HISTORY,
    CREATE_BOARD,
    FOUND_CLUSTER,
    READ_CUT,
    STEP,
    COMMAND,
    ARCHIVAL,
    REFERRAL,
    BATCH,
    HISTORY_COPY,
    RETENTION,
    FOLLOWING_EDIT,
    CREATE_RETAINING,
    RETRYING_EDIT,
    REDO,
    EDIT_IN_ERAS,
    ERA_CHECK,
    UNDATED_EDIT,
    REQUIRE_AT,
    EDIT_SENT_IN,
    PAST,
    EDIT_IF_SEQ,
    CATALOG,
    PACKED_HISTORY_COPY,
    REVERT
  }

  private static final Kind[] KINDS = Kind.values();

  private RequestCodec() {}

  public static void write(Request request, Encoder out) {
    if (request instanceof Request.Edit edit) {
      if (edit.ifSeq() != Request.Part.ANY_SEQ) {
        if (edit.parts().get(0).toSeq() != Request.Part.ANY_SEQ) {
          out.choice(Kind.REVERT).number(edit.parts().get(0).toSeq());
        }
        out.choice(Kind.EDIT_IF_SEQ).number(edit.ifSeq());
      }
      if (edit.sentIn() != null) {
        edit.sentIn().write(out.choice(Kind.EDIT_SENT_IN));
      }
      if (edit.isUndated()) {
        out.choice(Kind.UNDATED_EDIT);
      }
      boolean namesEras = edit.namesEras();
      if (namesEras) {
        out.choice(Kind.EDIT_IN_ERAS);
      }
      if (!edit.retries().isEmpty()) {
        out.choice(Kind.RETRYING_EDIT).number(edit.follows()).list(edit.retries(), EditId::write);
      } else if (edit.follows() == 0) {
        out.choice(Kind.EDIT);
      } else {
        out.choice(Kind.FOLLOWING_EDIT).number(edit.follows());
      }
      out.string(edit.subject()).string(edit.client());
      out.number(edit.n()).number(edit.atMillis()).number(edit.settled());
      out.list(edit.parts(), RequestCodec::writePart);
      for (int i = 0; namesEras && i < edit.parts().size(); i++) {
        EraMark.writeOptional(edit.parts().get(i).seen(), out);
      }
    } else if (request instanceof Request.EraCheck check) {
      check.era().write(out.choice(Kind.ERA_CHECK).string(check.board()));
      out.number(check.seq());
    } else if (request instanceof Request.Read read) {
      writeSeq(read.atLeast(), out.choice(Kind.READ).string(read.board()));
    } else if (request instanceof Request.Barrier barrier) {
      out.choice(Kind.BARRIER).string(barrier.board());
    } else if (request instanceof Request.History history) {
      writeHistory(history, out.choice(Kind.HISTORY));
    } else if (request instanceof Request.HistoryCopy copy) {
      out.choice(copy.isPacked() ? Kind.PACKED_HISTORY_COPY : Kind.HISTORY_COPY);
      writeHistory(copy.page(), out.number(copy.era()));
    } else if (request instanceof Request.Retention setting && setting.requireAt() != null) {
      out.choice(Kind.REQUIRE_AT).string(setting.board()).flag(setting.requireAt());
    } else if (request instanceof Request.Retention retention) {
      out.choice(Kind.RETENTION).string(retention.board()).number(retention.days());
      out.flag(retention.isFirstWish());
    } else if (request instanceof Request.CreateBoard create) {
      out.choice(create.retainDays() == 0 ? Kind.CREATE_BOARD : Kind.CREATE_RETAINING);
      out.string(create.board()).string(create.app());
      out.number(create.replicas()).string(create.affinity());
      out.list(create.servers(), ServerId::write).bytes(create.initJson());
      if (create.retainDays() != 0) {
        out.number(create.retainDays());
      }
    } else if (request instanceof Request.ReadCut cut) {
      out.choice(Kind.READ_CUT).list(cut.boards(), (board, to) -> to.string(board));
    } else if (request instanceof Command command) {
      out.choice(Kind.COMMAND).bytes(FleetJson.write(command));
    } else if (request instanceof Request.Referral referral) {
      write(referral.request(), out.choice(Kind.REFERRAL).number(referral.timeoutMillis()));
    } else if (request instanceof Request.Batch batch) {
      out.choice(Kind.BATCH).list(batch.requests(), RequestCodec::write);
    } else if (request instanceof MultiBoardStep step) {
      step.write(out.choice(Kind.STEP));
    } else if (request instanceof PastRequest past) {
      past.write(out.choice(Kind.PAST));
    } else if (request instanceof CatalogRequest catalog) {
      catalog.write(out.choice(Kind.CATALOG));
    } else if (request instanceof Request.Redo) {
      out.choice(Kind.REDO);
    } else if (request instanceof BackupRequest backup) {
      backup.write(out.choice(Kind.ARCHIVAL));
    } else {
      invariant(request instanceof Request.FoundCluster, "every request has an encoding");
      var found = (Request.FoundCluster) request;
      out.choice(Kind.FOUND_CLUSTER).choice(found.step()).number(found.lineage());
    }
  }

  public static Request read(Decoder in) {
    return read(in.choice(KINDS), in);
  }

  private static Request read(Kind kind, Decoder in) {
    return switch (kind) {
      case EDIT -> readEdit(0, List.of(), in);
      case FOLLOWING_EDIT -> readEdit(in.number(), List.of(), in);
      case RETRYING_EDIT -> readEdit(in.number(), in.list(EditId::read), in);
      case EDIT_IN_ERAS -> readEditInEras(in);
      case UNDATED_EDIT -> readWrapped(kind, in).undated(true);
      case EDIT_SENT_IN -> {
        EraId era = EraId.read(in);
        yield readWrapped(kind, in).sentIn(era);
      }
      case EDIT_IF_SEQ -> {
        long seq = in.number();
        Request.Edit edit = readWrapped(kind, in);
        if (seq < 0 || edit.parts().size() != 1) {
          throw new MalformedException("no edit has such a guard");
        }
        yield edit.withParts(List.of(edit.parts().get(0).onlyAt(seq)));
      }
      case REVERT -> {
        long seq = in.number();
        Request.Edit edit = readWrapped(kind, in);
        if (seq < 0 || edit.ifSeq() == Request.Part.ANY_SEQ) {
          throw new MalformedException("no revert has such numbers");
        }
        yield edit.withParts(List.of(edit.parts().get(0).revertingTo(seq)));
      }
      case ERA_CHECK -> new Request.EraCheck(in.string(), EraId.read(in), in.number());
      case REQUIRE_AT -> Request.Retention.requiringAt(in.string(), in.flag());
      case READ -> new Request.Read(in.string(), readSeq(in));
      case BARRIER -> new Request.Barrier(in.string());
      case HISTORY -> readHistory(in);
      case HISTORY_COPY, PACKED_HISTORY_COPY ->
          new Request.HistoryCopy(in.int31(), readHistory(in), kind == Kind.PACKED_HISTORY_COPY);
      case RETENTION -> new Request.Retention(in.string(), in.int31(), in.flag());
      case CREATE_BOARD, CREATE_RETAINING ->
          new Request.CreateBoard(
              in.string(),
              in.string(),
              in.int31(),
              in.string(),
              in.list(ServerId::read),
              in.bytes(),
              kind == Kind.CREATE_BOARD ? 0 : in.int31());
      case FOUND_CLUSTER ->
          new Request.FoundCluster(in.choice(Request.FoundCluster.Step.values()), in.int31());
      case READ_CUT -> new Request.ReadCut(in.list(Decoder::string));
      case CATALOG -> CatalogRequest.read(in);
      case ARCHIVAL -> BackupRequest.read(in);
      case REDO -> {
        in.rest();
        yield new Request.Redo();
      }
      case PAST -> PastRequest.read(in);
      case STEP -> MultiBoardStep.read(in);
      case COMMAND -> FleetJson.readCommand(in.bytes());
      case REFERRAL -> readReferral(in);
      case BATCH -> new Request.Batch(in.list(RequestCodec::readBatched));
    };
  }

  /** A kind that adds to an edit wraps only kinds that were listed before it, so none recurs. */
  private static Request.Edit readWrapped(Kind wrapper, Decoder in) {
    Kind kind = in.choice(KINDS);
    if (kind.compareTo(wrapper) >= 0
        || kind == Kind.BATCH
        || kind == Kind.REFERRAL
        || !(read(kind, in) instanceof Request.Edit edit)) {
      throw new MalformedException("not an edit");
    }
    return edit;
  }

  private static Request.Edit readEdit(long follows, List<EditId> retries, Decoder in) {
    return new Request.Edit(
        in.string(),
        in.string(),
        in.number(),
        in.number(),
        in.number(),
        in.list(RequestCodec::readPart),
        follows,
        retries,
        /* isStampedHere= */ false);
  }

  private static Request.Edit readEditInEras(Decoder in) {
    Request.Edit edit = readWrapped(Kind.EDIT_IN_ERAS, in);
    var parts = new ArrayList<Request.Part>(edit.parts().size());
    for (int i = 0; i < edit.parts().size(); i++) {
      parts.add(edit.parts().get(i).seenAt(EraMark.readOptional(in)));
    }
    return edit.withParts(parts);
  }

  private static void writePart(Request.Part part, Encoder out) {
    out.string(part.board()).bytes(part.opsJson()).fixed64(part.fingerprint());
  }

  private static Request.Part readPart(Decoder in) {
    return new Request.Part(in.string(), in.bytes(), in.fixed64());
  }

  private static void writeHistory(Request.History history, Encoder out) {
    out.string(history.board()).number(history.after()).number(history.limit());
  }

  private static Request.History readHistory(Decoder in) {
    return new Request.History(in.string(), in.number(), in.int31());
  }

  private static Request readBatched(Decoder in) {
    Kind kind = in.choice(KINDS);
    if (kind != Kind.EDIT && kind != Kind.BARRIER) {
      throw new MalformedException("a batch holds only edits and barriers");
    }
    return read(kind, in);
  }

  private static Request readReferral(Decoder in) {
    long timeoutMillis = in.number();
    Kind kind = in.choice(KINDS);
    if (kind != Kind.CREATE_BOARD
        && kind != Kind.CREATE_RETAINING
        && kind != Kind.COMMAND
        && kind != Kind.ARCHIVAL
        && kind != Kind.CATALOG
        && kind != Kind.BATCH) {
      throw new MalformedException("only what needs the whole directory is referred");
    }
    return new Request.Referral(read(kind, in), timeoutMillis);
  }

  /** Writes a sequence number that may be left out. */
  public static void writeSeq(OptionalLong seq, Encoder out) {
    out.flag(seq.isPresent());
    seq.ifPresent(out::number);
  }

  public static OptionalLong readSeq(Decoder in) {
    return in.flag() ? OptionalLong.of(in.number()) : OptionalLong.empty();
  }
}
