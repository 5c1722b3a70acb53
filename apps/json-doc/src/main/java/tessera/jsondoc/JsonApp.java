package tessera.jsondoc;

import java.util.List;
import java.util.function.Predicate;
import tessera.app.BadInputException;
import tessera.app.Change;
import tessera.app.MergingApp;
import tessera.app.SearchingApp;
import tessera.app.State;

/** The app named {@code json}. Its {@code init} is the document, and an edit is a patch. */
public final class JsonApp implements MergingApp, SearchingApp {
  @Override
  public String name() {
    return "json";
  }

  @Override
  public State create(byte[] initJson) {
    return new Document(rootOf(initJson));
  }

  private static Value rootOf(byte[] json) {
    Value root = Parser.document(json);
    if (root.size() > Document.MAX_SIZE) {
      throw new BadInputException("the document is too large");
    }
    return root;
  }

  @Override
  public State restore(byte[] stateJson) {
    return create(stateJson);
  }

  @Override
  public void validate(byte[] opsJson) {
    Parser.recent().get(opsJson);
  }

  @Override
  public List<byte[]> diff(byte[] fromJson, byte[] toJson, int maxStepBytes) {
    return DocumentDiff.sparing(rootOf(fromJson), rootOf(toJson), maxStepBytes).steps();
  }

  @Override
  public byte[] blankEdit() {
    return new byte[] {'[', ']'};
  }

  @Override
  public Change overwrite(byte[] presentJson, byte[] toJson, int maxStepBytes) {
    return new DocumentChange(diff(presentJson, toJson, maxStepBytes), false, new FixedPlaces());
  }

  @Override
  public Change merge(byte[] fromJson, byte[] toJson, byte[] presentJson, int maxStepBytes) {
    Value present = rootOf(presentJson);
    var places = new FixedPlaces();
    Value merged = DocumentMerge.of(places, rootOf(fromJson), rootOf(toJson), present);
    DocumentDiff diff = DocumentDiff.strict(present, merged, maxStepBytes);
    return new DocumentChange(diff.steps(), diff.isGuarded(), places);
  }

  @Override
  public Predicate<byte[]> touches(String item) {
    Pointer place = Pointer.parse(item);
    return opsJson -> Parser.patch(opsJson).stream().anyMatch(op -> op.changes(place));
  }

  @Override
  public List<Match> find(State state, Search search, int limit) {
    return DocumentSearch.in(((Document) state).root(), search, limit);
  }

  @Override
  public boolean mayAddMatch(byte[] opsJson, Search search) {
    return Parser.patch(opsJson).stream().anyMatch(op -> DocumentSearch.mayBeMatchedBy(op, search));
  }
}
