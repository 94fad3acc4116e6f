package org.reachline.cli;

import java.util.List;
import org.reachline.check.Result;
import org.reachline.report.Json;
import org.reachline.store.Cbor;
import org.reachline.task.Outcome;
import org.reachline.web.ClusterClient;

/**
 * Sets up what a short command is about to need, on other processors, while its arguments are still being parsed.
 * Nothing depends on it: it only fills caches.
 */
final class Preloading {
    private Preloading() {}

    /** Takes the role that the launcher has given this process. */
    static void start(String role) {
        if (Runtime.getRuntime().availableProcessors() == 1) {
            return;
        }
        List<Runnable> chores = switch (role) {
            case "local" -> List.of(() -> Cbor.prepare(Outcome.class), () -> Json.prepare(Result.Complete.class));
            case "client" -> List.of(ClusterClient::prepare, Preloading::prepareClientJson);
            default -> List.of();
        };
        chores.forEach(Thread.ofPlatform().daemon().name("preload")::start);
    }

    private static void prepareClientJson() {
        Json.prepare(Result.class);
        Json.prepare(Result.Complete.class);
    }
}
