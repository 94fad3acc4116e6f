package org.reachline.model.language;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * All the files of one model, as stored on disk: what a client sends to a cluster. Names are only labels, and reading
 * a model from here never touches a disk. The arrays are never changed.
 *
 * @param files by name; an import means the name that {@link ImportPaths#resolve} gives
 * @param links the imports that mean another name instead, as symbolic links cause, or that have failed (see {@link
 *     ImportPaths#FAULT}); keyed by {@link ImportPaths#join}
 * @param against the old model that this one is to be compared with
 */
public record Sources(
        String main,
        Map<String, byte[]> files,
        Map<String, String> links,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Sources against,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Questions questions) {
    public Sources(
            String main,
            Map<String, byte[]> files,
            @Nullable Map<String, String> links,
            @Nullable Sources against,
            @Nullable Questions questions) {
        checkArgument(against == null || against.against == null, "the old model cannot have an old model of its own");
        checkArgument(
                against == null
                        || (against.asked().only().isEmpty()
                                && (questions == null || questions.only().isEmpty())),
                "a comparison needs every requirement of both models, so it cannot be confined by 'only'");
        this.main = requireNonNull(main, "main");
        this.files = ImmutableSortedMap.copyOf(files);
        this.links = ImmutableSortedMap.copyOf(links == null ? Map.<String, String>of() : links);
        this.against = against;
        this.questions = questions;
    }

    public Sources(String main, Map<String, byte[]> files, Map<String, String> links, @Nullable Sources against) {
        this(main, files, links, against, null);
    }

    public Sources(String main, Map<String, byte[]> files, Map<String, String> links) {
        this(main, files, links, null);
    }

    public Sources(String main, Map<String, byte[]> files) {
        this(main, files, Map.of());
    }

    public Sources withAgainst(@Nullable Sources old) {
        return new Sources(main, files, links, old, questions);
    }

    /** Returns the same model with a formula file, which is the main file of other sources. */
    public Sources withFormulas(Sources formulas) {
        Map<String, byte[]> all = new HashMap<>(files);
        all.putAll(formulas.files);
        return new Sources(main, all, links, against, asked().withFormulas(formulas.main));
    }

    /** Returns the same model with a query, and compared with no other. */
    public Sources withQuery(String formula) {
        return new Sources(
                main,
                files,
                links,
                null,
                new Questions(
                        null,
                        formula,
                        false,
                        List.of(),
                        asked().constants(),
                        asked().ignoreToolData(),
                        List.of(),
                        asked().blockOptions(),
                        asked().times()));
    }

    /** Returns the same model with other values for some constants. */
    public Sources withConstants(Map<String, Integer> values) {
        return setting(Maps.transformValues(values, String::valueOf));
    }

    /** Does the same with whole numbers and times as a user writes them. */
    public Sources setting(Map<String, String> values) {
        return values.isEmpty() ? this : asking(asked().setting(values));
    }

    /** Returns the same net, with the unknown data of some tools taken for layout. */
    public Sources ignoringToolData(List<String> tools) {
        return tools.isEmpty() ? this : asking(asked().ignoring(tools));
    }

    /** Returns the same controller, read with these options unless there are none. */
    public Sources withBlockOptions(List<String> lines) {
        return lines.isEmpty() ? this : asking(asked().withBlockOptions(lines));
    }

    /** Returns the same model without {@code --only}. */
    public Sources unconfined() {
        return asking(asked().confinedTo(List.of()));
    }

    public Questions asked() {
        return Objects.requireNonNullElse(questions, Questions.NONE);
    }

    public Sources asking(Questions others) {
        return new Sources(main, files, links, against, others);
    }

    /** Returns the size of its own files, without the old model's. */
    public long storedBytes() {
        return files.values().stream().mapToLong(bytes -> bytes.length).sum();
    }

    public boolean holdQuery() {
        return questions != null && questions.query() != null;
    }

    /**
     * Reads the files as far as the first fault, which reading the model from them then meets again. Throws {@link
     * ModelException} only if the main file cannot be read.
     */
    public static Sources collectUpToFault(Path main) {
        return collectUpToFault(main, List.of());
    }

    /** The libraries are folders with types of IEC 61499. */
    public static Sources collectUpToFault(Path main, List<Path> libraries) {
        return collectUpToFault(main, new Libraries(libraries));
    }

    public static Sources collectUpToFault(Path main, Libraries libraries) {
        return new SourceCollector(libraries).collectUpToFault(main);
    }

    /** Reads a file and all that it imports. Throws {@link ModelException} if one cannot be found or read. */
    public static Sources collect(Path main) {
        return collect(main, List.of());
    }

    /** The libraries are folders with types of IEC 61499. */
    public static Sources collect(Path main, List<Path> libraries) {
        return collect(main, new Libraries(libraries));
    }

    public static Sources collect(Path main, Libraries libraries) {
        return new SourceCollector(libraries).collect(main);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Sources that
                && main.equals(that.main)
                && links.equals(that.links)
                && Objects.equals(against, that.against)
                && Objects.equals(questions, that.questions)
                && contents().equals(that.contents());
    }

    @Override
    public int hashCode() {
        return Objects.hash(main, links, against, questions, contents());
    }

    private Map<String, ByteBuffer> contents() {
        return Maps.transformValues(files, ByteBuffer::wrap);
    }
}
