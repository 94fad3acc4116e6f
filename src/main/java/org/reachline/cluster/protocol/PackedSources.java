package org.reachline.cluster.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.TooLargeException;
import org.reachline.model.language.Questions;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * A model's files, joined and cut into a few compressed {@link Chunks}, however many files it has. Two revisions have
 * all parts in common but those around their edits, and the catalog receives and stores each part once.
 *
 * @param fingerprint is equal for equal sources, however they were compressed
 * @param parts the {@link Contents}, and then each chunk; then the same of the old model, if any
 */
public record PackedSources(String fingerprint, List<SourcePart> parts) {
    /** The most that the parts may hold when they are unpacked. */
    private static final int MAX_PLAIN_BYTES = 32 << 20;

    private static final int SMALL_PLAIN_BYTES = 64 << 10;
    private static final int QUICK_CONTENTS_BYTES = 256 << 10;

    private static final int MAX_PARTS = 2 * (1 + Chunks.MOST_CHUNKS);
    private static final int LONGEST_FINGERPRINT = 64;

    /** The name and length of each file, in the order of their bytes, and all else that {@link Sources} has. */
    record Contents(
            String main,
            List<String> names,
            List<Integer> lengths,
            Map<String, String> links,
            int chunks,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Questions questions) {
        static Contents of(Sources sources, int chunks) {
            return new Contents(
                    sources.main(),
                    List.copyOf(sources.files().keySet()),
                    sources.files().values().stream().map(file -> file.length).toList(),
                    sources.links(),
                    chunks,
                    sources.questions());
        }
    }

    public PackedSources {
        requireNonNull(fingerprint, "fingerprint");
        parts = List.copyOf(parts);
    }

    public static PackedSources of(Sources sources) {
        return new SourcePacker().pack(sources);
    }

    /** Throws {@link TooLargeException} if a model's parts take this many bytes in all. */
    public static void requireFits(long compressedBytes) {
        if (compressedBytes > SessionMessage.MAX_CARGO_BYTES) {
            throw new TooLargeException("the model's files take more than " + (SessionMessage.MAX_CARGO_BYTES >> 20)
                    + " MiB when compressed");
        }
    }

    /** Throws {@link TooLargeException} if the parts at hand are past a limit. */
    public void requireFits() {
        requireFits(size());
        requireFitsUnpacked();
    }

    private void requireFitsUnpacked() {
        if (plainBytes() > MAX_PLAIN_BYTES) {
            throw new TooLargeException(
                    "the model's files take more than " + (MAX_PLAIN_BYTES >> 20) + " MiB; gzip a large PNML file");
        }
    }

    /** Throws {@link IllegalArgumentException} if these parts could pass for those of another model. */
    public void requireWellFormed() {
        checkArgument(
                !fingerprint.isEmpty() && fingerprint.length() <= LONGEST_FINGERPRINT && parts.size() <= MAX_PARTS,
                "the model's files are not packed as they must be");
        checkArgument(parts.stream().allMatch(SourcePart::matchesDigest), "a part does not match its digest");
    }

    /** Leaves only the digest of each part that a test does not accept. It tests them in order. */
    public PackedSources carrying(Predicate<String> digests) {
        return new PackedSources(
                fingerprint,
                parts.stream()
                        .map(part -> digests.test(part.digest()) ? part : new SourcePart(part.digest(), null))
                        .toList());
    }

    public List<String> digests() {
        return parts.stream().map(SourcePart::digest).toList();
    }

    /** Needs every part. A client packed them and no member opened them, so it may throw {@link ModelException}. */
    public Sources unpack() {
        try {
            requireFitsUnpacked();
            return unpack(
                    parts.stream().map(part -> requireNonNull(part.content())).iterator());
        } catch (RuntimeException e) {
            throw new ModelException("the submission", "its files cannot be unpacked: " + e.getMessage());
        }
    }

    /** Whether they are those of a query. Needs the first part. */
    public boolean holdQuery() {
        Questions questions = parts.stream()
                .findFirst()
                .map(SourcePart::content)
                .map(PackedSources::questionsIn)
                .orElse(Questions.NONE);
        return questions.query() != null;
    }

    /** Returns what the first part says is asked of the model, if anything. */
    public static @Nullable Questions questionsIn(Packed firstPart) {
        return contentsIn(firstPart, MAX_PLAIN_BYTES).map(Contents::questions).orElse(null);
    }

    /** Returns the name of the main file from a model's first part. */
    public static @Nullable String mainIn(Packed firstPart) {
        return contentsIn(firstPart, MAX_PLAIN_BYTES).map(Contents::main).orElse(null);
    }

    /** Picks the old model's first part from all of a job's. It takes only a moment, so it gives up on a model of very many files. */
    public static <T> Optional<T> startOfOldModel(Packed firstPart, List<T> parts) {
        return contentsIn(firstPart, QUICK_CONTENTS_BYTES)
                .map(contents -> 1 + contents.chunks())
                .filter(start -> start > 0 && start < parts.size())
                .map(parts::get);
    }

    private static Optional<Contents> contentsIn(Packed firstPart, int mostBytes) {
        try {
            return firstPart.plainSize() > mostBytes ? Optional.empty() : Optional.of(firstPart.unpack(Contents.class));
        } catch (RuntimeException _) {
            return Optional.empty(); // Such a job is invalid.
        }
    }

    /** Whether an old model follows the model's own parts. Needs the first part. */
    public boolean holdOldModel() {
        try {
            requireFitsUnpacked();
            return parts.size() - 1 > contents().chunks();
        } catch (RuntimeException _) {
            return false; // Such a job is invalid.
        }
    }

    private Contents contents() {
        return requireNonNull(parts.getFirst().content()).unpack(Contents.class);
    }

    private static Sources unpack(Iterator<Packed> next) {
        Contents contents = next.next().unpack(Contents.class);
        byte[] joined = Bytes.concat(Stream.generate(() -> next.next().unpack())
                .limit(contents.chunks())
                .toArray(byte[][]::new));
        Map<String, byte[]> files = new HashMap<>();
        int start = 0;
        for (int file = 0; file < contents.names().size(); file++) {
            int length = contents.lengths().get(file);
            Objects.checkFromIndexSize(start, length, joined.length);
            files.put(contents.names().get(file), Arrays.copyOfRange(joined, start, start + length));
            start += length;
        }
        return new Sources(
                contents.main(), files, contents.links(), next.hasNext() ? unpack(next) : null, contents.questions());
    }

    /** Returns the bytes that it carries. */
    public int size() {
        return parts.stream().mapToInt(SourcePart::size).sum();
    }

    /** Whether so little text takes only a moment to read, as a rule. Needs every part. */
    public boolean areSmall() {
        return plainBytes() <= SMALL_PLAIN_BYTES;
    }

    /** Returns what the parts at hand hold when they are unpacked. */
    public long plainBytes() {
        return parts.stream()
                .flatMap(part -> Stream.ofNullable(part.content()))
                .mapToLong(content -> Math.clamp(content.plainSize(), 0, Integer.MAX_VALUE))
                .sum();
    }
}
