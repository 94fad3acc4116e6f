package org.reachline.explore.simulation;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

/** Tables that make a small model run out of memory in the middle of any work, as a large one would. */
final class DemandingShards extends AbstractInvocationHandler {
    private final MemoryAccount memory;
    private final MemoryShards forward;
    private ShardExchange real;
    private long bytesPerState;
    private boolean owning;

    private DemandingShards(MemoryShards real, MemoryPool pool, long bytesPerState) {
        this.real = real;
        forward = real;
        memory = new MemoryAccount(pool);
        this.bytesPerState = bytesPerState;
    }

    static MemoryShards of(MemoryShards real, MemoryPool pool, long bytesPerState) {
        return Reflection.newProxy(MemoryShards.class, new DemandingShards(real, pool, bytesPerState));
    }

    @Override
    protected Object handleInvocation(Object proxy, Method method, Object[] arguments) throws Throwable {
        Object result;
        try {
            result = method.invoke(method.getName().equals("canResume") ? forward : real, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
        switch (method.getName()) {
            case "assign" -> owning = (int) arguments[1] >= 0;
            case "absorb", "reload", "expand" -> {
                memory.close();
                memory.take(
                        owning ? bytesPerState * Arrays.stream(real.states()).sum() : 0);
            }
            case "turnBackward" -> {
                real = (ShardExchange) result;
                // The moves between the markings take about as much as their sets.
                bytesPerState *= 2;
                result = Reflection.newProxy(BackwardShards.class, this);
            }
            case "turnForward" -> {
                if ((boolean) result) {
                    real = forward;
                    bytesPerState /= 2;
                }
            }
            case "memoryBytes" -> result = (long) result + memory.heldBytes();
            case "close" -> memory.close();
            default -> {}
        }
        return result;
    }
}
