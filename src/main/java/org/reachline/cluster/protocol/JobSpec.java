package org.reachline.cluster.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.reachline.cluster.Submission;
import org.reachline.language.Sources;
import org.reachline.task.CheckOptions;

/** A submission with its id, and with its files compressed. */
public record JobSpec(
        String id,
        String key,
        String owner,
        String model,
        CheckOptions options,
        String main,
        Map<String, Packed> files,
        Map<String, String> links) {
    private static final int ID_CHARACTERS = 20;

    /** Derives the id from the owner and the key, so that a repeated submission has the same one. */
    public static JobSpec of(Submission submission) {
        String id = Hashing.sha256()
                .newHasher()
                .putInt(submission.owner().length())
                .putString(submission.owner(), UTF_8)
                .putString(submission.key(), UTF_8)
                .hash()
                .toString()
                .substring(0, ID_CHARACTERS);
        Sources sources = submission.sources();
        return new JobSpec(
                id,
                submission.key(),
                submission.owner(),
                submission.model(),
                submission.options(),
                sources.main(),
                new TreeMap<>(Maps.transformValues(sources.files(), Packed::of)),
                sources.links());
    }

    public Submission unpack() {
        Sources sources = new Sources(main, Maps.transformValues(files, file -> file.unpack()), links);
        return new Submission(key, owner, model, sources, options);
    }

    public int size() {
        int names = Stream.of(files.keySet(), links.keySet(), links.values())
                .flatMap(Collection::stream)
                .mapToInt(String::length)
                .sum();
        return names + files.values().stream().mapToInt(Packed::size).sum();
    }
}
