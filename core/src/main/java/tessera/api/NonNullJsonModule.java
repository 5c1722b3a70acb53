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
 * Holds Jackson to what a record declares: only a {@link Nullable} component may be null or left
 * out. Otherwise bad JSON is read without complaint, and stops the server wherever it is used. So a
 * component that a later release adds must be nullable, for as long as earlier ones write JSON.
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
