package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.ArrayUtils;
import org.reachline.check.Result;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.SourcePacker;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.tools.generate.night.NightManifest;

/**
 * Fills a catalog as some weeks of work would. Each job is one of a night's revisions with an edit of its own, and is compared with
 * that night's old model. A {@link SleepingEngine} ends it at once.
 */
public final class PastNights {
    /** Begins the name of each of their models. */
    static final String FOLDER = "past/";

    private final List<Sources> revisions;
    private final int nights;
    private final PrintWriter out;
    private final SourcePacker packer = new SourcePacker();

    public PastNights(Path folder, int nights, PrintWriter out) throws IOException {
        checkArgument(nights > 0, "--nights must be at least 1");
        NightFolder night = NightFolder.read(folder);
        revisions = night.models(night.revisions(), NightManifest.MAIN).stream()
                .map(Sources::collectUpToFault)
                .toList();
        this.nights = nights;
        this.out = out;
    }

    /** Submits each night once the last has ended. Throws {@link org.reachline.cluster.RefusedException} if the catalog is full. */
    void fill(ClusterClient client, int jobsPerNight) throws InterruptedException {
        for (int night = 1; night <= nights; night++) {
            Stopwatch watch = Stopwatch.createStarted();
            List<CompletableFuture<String>> submitted = new ArrayList<>();
            while (submitted.size() < jobsPerNight) {
                submitted.add(client.submit(job(night, submitted.size())));
            }
            submitted.forEach(CompletableFuture::join);
            while (client.status().backlog().endedJobs() < night * jobsPerNight) {
                Thread.sleep(Duration.ofMillis(200));
            }
            out.println(
                    "Night %d took %s, and the catalog holds %d jobs".formatted(night, watch, night * jobsPerNight));
        }
    }

    /** Throws unless the very first job still has its result and its files. */
    void requireOldest(ClusterClient client) throws IOException {
        JobSpec oldest = job(1, 0);
        if (client.result(oldest.id(), Duration.ZERO) instanceof Result.Pending
                || !client.sources(oldest.id()).equals(oldest.sources().unpack())) {
            throw new IOException("the catalog has lost a part of its oldest job");
        }
    }

    private JobSpec job(int night, int number) {
        String name = "%snight-%d/r%d/%s".formatted(FOLDER, night, number, NightManifest.MAIN);
        Sources sources = edited(revisions.get(number % revisions.size()), name)
                .withAgainst(edited(revisions.getFirst(), "night " + night));
        return JobSpec.of(name, NightFolder.ownerOf(number), name, CheckOptions.DEFAULT, packer.pack(sources));
    }

    /** Puts some text into one of the files, at a place that depends on the text. */
    private static Sources edited(Sources sources, String text) {
        SplittableRandom random = new SplittableRandom(text.hashCode());
        Map.Entry<String, byte[]> file = List.copyOf(sources.files().entrySet())
                .get(random.nextInt(sources.files().size()));
        Map<String, byte[]> files = new HashMap<>(sources.files());
        files.put(
                file.getKey(),
                ArrayUtils.insert(random.nextInt(file.getValue().length + 1), file.getValue(), text.getBytes(UTF_8)));
        return new Sources(sources.main(), files, sources.links());
    }
}
