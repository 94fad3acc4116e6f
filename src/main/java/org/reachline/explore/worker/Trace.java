package org.reachline.explore.worker;
import java.lang.management.*;
final class Trace {
    static final boolean ON = org.reachline.shard.Tune.get("never", 0) == 0;
    final boolean on = org.reachline.shard.Tune.get("trace", 0) > 0;
    final StringBuilder out = new StringBuilder();
    static final ThreadMXBean T = ManagementFactory.getThreadMXBean();
    static final CompilationMXBean C = ManagementFactory.getCompilationMXBean();
    static final java.util.List<GarbageCollectorMXBean> G = ManagementFactory.getGarbageCollectorMXBeans();
    static final long BASE = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    void mark(String what, long a, long b) {
        if (!on) return;
        long gc = 0; for (var g : G) gc += g.getCollectionTime();
        out.append(what).append(' ').append(a).append(' ').append(b).append(' ').append((BASE + System.nanoTime() / 1000) % 10000000000L).append(' ').append(T.getCurrentThreadCpuTime() / 1000).append(' ').append(C.getTotalCompilationTime()).append(' ').append(gc).append('\n');
    }
    void close(String run) {
        if (on && out.length() > 0) try { java.nio.file.Files.write(java.nio.file.Path.of(System.getenv("OUT"), "trace-" + (int) org.reachline.shard.Tune.get("trace", 0) + "-" + run + ".log"), out.toString().getBytes()); } catch (java.io.IOException e) { }
    }
}
