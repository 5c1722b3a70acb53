package tessera.server.apps;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.SelfCheckingState;
import tessera.app.State;
import tessera.app.VersionedState;

/**
 * Runs an app's code with its own loader as the thread's context loader, which is where {@code
 * ServiceLoader} and many libraries look by default.
 */
record LoaderContext(ClassLoader loader) {
  private static final List<Class<?>> APP_API =
      List.of(App.class, State.class, VersionedState.class, SelfCheckingState.class, Hold.class);

  /** A call into the app's code. */
  interface Call<T extends @Nullable Object> {
    T run() throws ReflectiveOperationException;
  }

  /** Makes an app in this context. It stays there, and so do its states and their holds. */
  App make(Call<App> constructor) throws ReflectiveOperationException {
    return (App) enclose(within(constructor));
  }

  private <T extends @Nullable Object> T within(Call<T> call) throws ReflectiveOperationException {
    Thread thread = Thread.currentThread();
    ClassLoader former = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return call.run();
    } finally {
      thread.setContextClassLoader(former);
    }
  }

  private Object enclose(Object target) {
    return Proxy.newProxyInstance(
        App.class.getClassLoader(),
        APP_API.stream().filter(type -> type.isInstance(target)).toArray(Class<?>[]::new),
        (proxy, method, arguments) -> invoke(target, method, arguments));
  }

  private @Nullable Object invoke(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      Object result = this.<@Nullable Object>within(() -> method.invoke(target, arguments));
      return result instanceof State || result instanceof Hold ? enclose(result) : result;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
