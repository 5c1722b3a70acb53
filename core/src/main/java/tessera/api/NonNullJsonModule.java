package tessera.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;

/**
 * Makes Jackson enforce a record's nullness: only a {@link Nullable} component may be null or
 * missing. Without this, bad JSON would be accepted, and would crash the server where the value is
 * used. A component that a later release adds must therefore be nullable for as long as earlier
 * releases write JSON.
 */
public final class NonNullJsonModule extends NopAnnotationIntrospector {
  private NonNullJsonModule() {}

  public static JacksonModule module() {
    return new SimpleModule("no nulls") {
      @Override
      public void setupModule(SetupContext context) {
        context.insertAnnotationIntrospector(new NonNullJsonModule());
      }
    };
  }

  @Override
  public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated annotated) {
    if (annotated instanceof AnnotatedParameter parameter
        && parameter.getDeclaringClass().isRecord()) {
      RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
      if (parameter.getOwner().getParameterCount() == components.length
          && !parameter.getRawType().isPrimitive()) {
        boolean mayBeNull =
            components[parameter.getIndex()].getAnnotatedType().isAnnotationPresent(Nullable.class);
        return JsonSetter.Value.construct(mayBeNull ? Nulls.SET : Nulls.FAIL, Nulls.FAIL);
      }
    }
    return JsonSetter.Value.empty();
  }
}
