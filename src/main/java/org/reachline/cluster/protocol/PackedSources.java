package org.reachline.cluster.protocol;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.language.Sources;
import org.reachline.store.Checksum;

/**
 * A model's files in a few compressed parts, however many files it has. A file's content decides which part holds it,
 * so two revisions have all parts in common but those of the edited files, and the catalog stores each part once.
 *
 * @param fingerprint is equal for equal sources, however they were compressed
 * @param parts the {@link Contents}, and then each bundle of files that is not empty; then the same of the old model, if any
 */
public record PackedSources(String fingerprint, List<Packed> parts) {
    /** More bundles would make an edit cheaper to store, and a model that shares nothing dearer to keep track of. */
    private static final int BUNDLES = 16;

    /** The names of the files in each bundle, and all else that {@link Sources} has. */
    record Contents(String main, List<List<String>> bundles, Map<String, String> links) {}

    public static PackedSources of(Sources sources) {
        SortedMap<Integer, List<String>> bundles = new TreeMap<>();
        sources.files()
                .forEach((name, file) -> bundles.computeIfAbsent(
                                Math.floorMod(Checksum.of(file), BUNDLES), _ -> new ArrayList<>())
                        .add(name));
        List<Packed> parts = new ArrayList<>();
        parts.add(Packed.ofValue(new Contents(sources.main(), List.copyOf(bundles.values()), sources.links())));
        for (List<String> names : bundles.values()) {
            parts.add(Packed.ofValue(names.stream().map(sources.files()::get).toArray(byte[][]::new)));
        }
        if (sources.against() == null) {
            return new PackedSources(fingerprint(sources), parts);
        }
        PackedSources old = of(sources.against());
        parts.addAll(old.parts());
        return new PackedSources(fingerprint(sources) + old.fingerprint(), parts);
    }

    public Sources unpack() {
        return unpack(parts.iterator());
    }

    private static Sources unpack(Iterator<Packed> next) {
        Contents contents = next.next().unpack(Contents.class);
        Map<String, byte[]> files = new HashMap<>();
        for (List<String> names : contents.bundles()) {
            byte[][] bundle = next.next().unpack(byte[][].class);
            for (int i = 0; i < bundle.length; i++) {
                files.put(names.get(i), bundle[i]);
            }
        }
        return new Sources(contents.main(), files, contents.links(), next.hasNext() ? unpack(next) : null);
    }

    public int size() {
        return parts.stream().mapToInt(Packed::size).sum();
    }

    static Hasher putText(Hasher hasher, String text) {
        return hasher.putInt(text.length()).putUnencodedChars(text);
    }

    private static String fingerprint(Sources sources) {
        Hasher hasher = putText(Hashing.sha256().newHasher(), sources.main())
                .putInt(sources.files().size());
        sources.files()
                .forEach((name, file) ->
                        putText(hasher, name).putInt(file.length).putBytes(file));
        sources.links().forEach((from, to) -> putText(putText(hasher, from), to));
        return hasher.hash().toString();
    }
}
