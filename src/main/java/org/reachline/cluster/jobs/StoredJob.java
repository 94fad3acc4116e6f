package org.reachline.cluster.jobs;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.protocol.SourcePart;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;

/** A job as the catalog holds it, with the digests of the {@link SourceParts} that make up its sources. */
sealed interface StoredJob {
    JobRecord job();

    List<String> digests();

    PackedSources sources(Function<String, Packed> parts);

    /** Returns the part that has its questions. Before version 3 there were none. */
    default Optional<Packed> contents(Function<String, Packed> parts) {
        return Optional.empty();
    }

    /** Returns the same of its old model. */
    default Optional<Packed> oldContents(Function<String, Packed> parts) {
        return contents(parts)
                .flatMap(first -> PackedSources.startOfOldModel(first, digests()))
                .map(parts);
    }

    /** Tells whether another record under this id is of the same check. Only version 1 has ids that do not say so. */
    default boolean checksSameAs(StoredJob other) {
        return true;
    }

    /** Tells whether a job is a query although its record does not say so, as none of version 3 does. */
    static boolean isUnmarkedQuery(byte[] bytes, Function<String, Packed> parts) {
        if (Records.version(bytes) != 3) {
            return false;
        }
        List<SourcePart> first = read(bytes).digests().stream()
                .limit(1)
                .map(digest -> new SourcePart(digest, parts.apply(digest)))
                .toList();
        return new PackedSources("", first).holdQuery();
    }

    static StoredJob read(byte[] bytes) {
        return switch (Records.version(bytes)) {
            case 1 -> Records.read(bytes, VersionOne.class);
            case 2 -> Records.read(bytes, VersionTwo.class);
            default -> Records.read(bytes, Current.class);
        };
    }

    record Current(JobRecord job, List<String> digests) implements StoredJob {
        @Override
        public Optional<Packed> contents(Function<String, Packed> parts) {
            return digests.stream().findFirst().map(parts);
        }

        @Override
        public PackedSources sources(Function<String, Packed> parts) {
            return new PackedSources(
                    job.fingerprint(),
                    digests.stream()
                            .map(digest -> new SourcePart(digest, parts.apply(digest)))
                            .toList());
        }
    }

    /** The parts are a table of contents and bundles of whole files; then the same of the old model, if any. */
    record VersionTwo(JobRecord job, List<String> digests) implements StoredJob {
        record Contents(String main, List<List<String>> bundles, Map<String, String> links) {}

        public VersionTwo {
            job = job.withoutFingerprint();
        }

        @Override
        public PackedSources sources(Function<String, Packed> parts) {
            return PackedSources.of(unpack(digests.stream().map(parts).iterator()));
        }

        private static Sources unpack(Iterator<Packed> next) {
            Contents contents = next.next().unpack(Contents.class);
            Map<String, byte[]> files = new HashMap<>();
            for (List<String> names : contents.bundles()) {
                byte[][] bundle = next.next().unpack(byte[][].class);
                for (int file = 0; file < bundle.length; file++) {
                    files.put(names.get(file), bundle[file]);
                }
            }
            return new Sources(contents.main(), files, contents.links(), next.hasNext() ? unpack(next) : null);
        }
    }

    /** Each file is a part. It has no uptime, so it counts as submitted when the catalog was upgraded. */
    record VersionOne(
            String id,
            String key,
            String owner,
            String model,
            CheckOptions options,
            String main,
            Map<String, String> files,
            Map<String, String> links,
            long sequence,
            long submittedMillis)
            implements StoredJob {
        @Override
        public JobRecord job() {
            return new JobRecord(id, key, owner, model, options, "", sequence, submittedMillis, 0, false);
        }

        @Override
        public boolean checksSameAs(StoredJob other) {
            return other instanceof VersionOne that
                    && options.equals(that.options)
                    && main.equals(that.main)
                    && files.equals(that.files)
                    && links.equals(that.links);
        }

        @Override
        public List<String> digests() {
            return List.copyOf(files.values());
        }

        @Override
        public PackedSources sources(Function<String, Packed> parts) {
            return PackedSources.of(new Sources(
                    main,
                    Maps.transformValues(files, digest -> parts.apply(digest).unpack()),
                    links));
        }
    }
}
