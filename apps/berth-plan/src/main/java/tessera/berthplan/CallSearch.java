package tessera.berthplan;

import java.util.List;
import tessera.app.SearchingApp;

/** Finds calls by their vessel, or by one of the operator's own fields. */
final class CallSearch {
  private final SearchingApp.Search search;
  private final int fieldBytes;

  CallSearch(SearchingApp.Search search) {
    this.search = search;
    this.fieldBytes = Utf8Text.of(search.field() + search.value()).length();
  }

  List<SearchingApp.Match> in(Calls calls, int limit) {
    return calls.thoseWith(this::isVessel, call -> hasField(call.fields())).stream()
        .limit(limit)
        .map(
            call ->
                new SearchingApp.Match(
                    call.id().toString(),
                    () -> CallJson.bytesOf(CallJson.of(call).put("version", call.version()))))
        .toList();
  }

  boolean mayBeWrittenBy(Op op) {
    if (op instanceof Op.Book book) {
      return isVessel(book.call().vessel()) && hasField(book.call().fields());
    } else if (op instanceof Op.Amend amend) {
      Utf8Text vessel = amend.set().vessel();
      List<CustomField> fields = amend.set().fields();
      return (vessel != null && !search.vessel().isEmpty() && isVessel(vessel))
          || (fields != null && !search.field().isEmpty() && hasField(fields));
    }
    return false;
  }

  private boolean isVessel(Utf8Text name) {
    return search.vessel().isEmpty()
        || (mayBeginAlike(name) && search.matchesVessel(name.toString()));
  }

  /** A search passes over every call of the fleet, so it decodes only the names that may match. */
  private boolean mayBeginAlike(Utf8Text name) {
    for (int i = 0; i < Math.min(name.length(), search.vessel().length()); i++) {
      byte own = name.bytes()[name.from() + i];
      char wanted = search.vessel().charAt(i);
      if (own < 0 || wanted > Byte.MAX_VALUE) {
        return true;
      } else if (Character.toLowerCase(own) != Character.toLowerCase(wanted)) {
        return false;
      }
    }
    return true;
  }

  private boolean hasField(List<CustomField> fields) {
    for (CustomField field : fields) {
      if (field.textBytes() == fieldBytes
          && search.matchesField(field.name().toString(), field.value().toString())) {
        return true;
      }
    }
    return search.field().isEmpty();
  }
}
