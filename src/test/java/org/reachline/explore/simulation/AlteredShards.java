package org.reachline.explore.simulation;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.function.BiFunction;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.StateSpace;

/** Makes spaces whose shards do something else in place of one method. */
@SuppressWarnings("ReferenceEquality") // A proxy equals only itself.
final class AlteredShards {
    private AlteredShards() {}

    /** {@code answer} gets the real shards and the arguments. */
    static StateSpace of(StateSpace real, String name, BiFunction<MemoryShards, Object[], Object> answer) {
        return Reflection.newProxy(StateSpace.class, (self, method, arguments) -> switch (call(
                real, method, arguments)) {
            case MemoryShards shards ->
                Reflection.newProxy(
                        MemoryShards.class,
                        (_, asked, given) -> asked.getName().equals(name)
                                ? answer.apply(shards, given)
                                : call(shards, asked, given));
            case StateSpace space -> space.equals(real) ? self : of(space, name, answer);
            case Boolean _ when method.getName().equals("equals") -> self == arguments[0];
            case null -> null;
            case Object other -> other;
        });
    }

    /** Returns a space that keeps its shard function in every move. */
    static StateSpace withOneFunction(StateSpace real) {
        return Reflection.newProxy(StateSpace.class, (self, method, arguments) -> switch (method.getName()) {
            case "divide" -> Division.even((byte[]) arguments[2]);
            case "under" -> self;
            case "equals" -> self == arguments[0];
            default -> call(real, method, arguments);
        });
    }

    private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}
