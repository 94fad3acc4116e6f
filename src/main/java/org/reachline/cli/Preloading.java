package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.cluster.process.Machine;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.Outcome;
import org.reachline.platform.concurrent.CpuMeter;
import org.reachline.platform.store.Cbor;
import org.slf4j.LoggerFactory;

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
            case "local" ->
                List.of(
                        Preloading::prepareServices,
                        Preloading::readSample,
                        () -> Cbor.prepare(Outcome.class),
                        () -> Json.prepare(Result.Complete.class));
            case "client" -> List.of(ClusterClient::prepare, Preloading::prepareClientJson);
            default -> List.of();
        };
        chores.forEach(Thread.ofPlatform().daemon().name("preload")::start);
    }

    /** The first search for a logger opens every jar. */
    private static void prepareServices() {
        var _ = System.getLogger("");
        var _ = LoggerFactory.getILoggerFactory();
        var _ = Machine.memoryBytes();
        var _ = new CpuMeter();
    }

    private static void readSample() {
        byte[] sample = SampleModels.line(1).getBytes(UTF_8);
        var _ = Hashing.sha256().hashBytes(sample);
        var _ = ModelReader.parse(new Sources("sample.tnces", Map.of("sample.tnces", sample)));
    }

    private static void prepareClientJson() {
        Json.prepare(Result.class);
        Json.prepare(Result.Complete.class);
    }
}
