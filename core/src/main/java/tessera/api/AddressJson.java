package tessera.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * A Jackson mix-in that leaves lane 0 out of an {@link tessera.base.Address}. Users therefore see
 * no lane, and data from before there were lanes keeps its hash.
 */
public interface AddressJson {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  @JsonSetter(nulls = Nulls.AS_EMPTY)
  int lane();
}
