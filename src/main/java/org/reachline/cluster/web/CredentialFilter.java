package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.reachline.cluster.CredentialForms;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.language.Questions;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Credentials;

/**
 * Keeps credentials out of jobs, which every token can read. It knows one secret, be it the cluster's or a token, and by their form any token
 * and any connection file, even a part of one. Earlier releases have stored such files, so it also keeps them out of replies. Thread-safe.
 */
final class CredentialFilter {
    private static final String CAUSE =
            "it holds a cluster's secret or a token, and every user of a cluster can read its models";
    private static final byte[] WITHHELD = ("! This file is withheld: " + CAUSE + ".\n").getBytes(UTF_8);
    private static final Pattern TOKENS_START = Pattern.compile("token\\.[\\w-]++\\.\\p{XDigit}{32,64}");
    private static final Pattern CREDENTIALS_START = Pattern.compile(
            "(?:" + Pattern.quote(Credentials.SECRET_PREFIX) + "|token\\.[\\w-]{1,999}+\\.)\\p{XDigit}{8,}+");

    /** A secret that was chosen by hand, and is shorter, may be any model's word. */
    private static final int SHORTEST_SOUGHT = 16;

    /** Credentials are small, and so is the result of a job that took them for a model. No more than this is unpacked to look for them. */
    private static final int MOST_UNPACKED_BYTES = 64 << 10;

    private final String secret;
    private final List<String> own;

    CredentialFilter(Credentials credentials) {
        secret = credentials.secret();
        own = Stream.of(credentials.secret(), credentials.privateKey())
                .filter(text -> text.length() >= SHORTEST_SOUGHT)
                .toList();
    }

    /** Throws {@link ModelException} for a file, or a query, that must not be sent. */
    void requireNoneIn(Sources sources) {
        for (Sources model = sources; model != null; model = model.against()) {
            String labels = List.of(model.main(), model.files().keySet(), model.links(), model.asked())
                    .toString();
            requireNoneIn("a name or the query", labels.getBytes(UTF_8));
            model.files().forEach(this::requireNoneIn);
        }
    }

    /** Throws {@link IllegalArgumentException} for a job that must not be stored. It sees only the parts that the job carries. */
    void requireNoneIn(JobSpec job) {
        job.sources().requireFits();
        try {
            Stream.of(job.key(), job.owner(), job.model())
                    .forEach(label -> requireNoneIn("the job's key, owner or name", label.getBytes(UTF_8)));
            unpacked(job.sources())
                    .ifPresentOrElse(
                            this::requireNoneIn,
                            () -> job.sources().parts().stream()
                                    .flatMap(part -> Stream.ofNullable(part.content()))
                                    .forEach(part -> requireNoneIn("a file of " + job.model(), unpacked(part))));
        } catch (ModelException found) {
            throw new IllegalArgumentException(found.getMessage(), found);
        }
    }

    /** Puts a notice, which is no model, in place of each file with credentials. */
    Sources withheldFrom(Sources sources) {
        return new Sources(
                sources.main(),
                Maps.transformValues(sources.files(), file -> areIn(file) ? WITHHELD : file),
                sources.links(),
                sources.against() == null ? null : withheldFrom(sources.against()),
                sources.questions() == null ? null : masked(sources.questions()));
    }

    PackedSources withheldFrom(PackedSources packed) {
        Sources sources = packed.unpack();
        Sources served = withheldFrom(sources);
        return served.equals(sources) ? packed : PackedSources.of(served);
    }

    /** A syntax error quotes the word that it met, and a list of jobs the start of that error. The text keeps its length. */
    String masked(String text) {
        String masked = text.contains("token.")
                ? TOKENS_START
                        .matcher(text)
                        .replaceAll(token -> "*".repeat(token.group().length()))
                : text;
        for (String known : own) {
            for (int end = known.length();
                    end >= SHORTEST_SOUGHT && masked.contains(known.substring(0, SHORTEST_SOUGHT));
                    end--) {
                masked = masked.replace(known.substring(0, end), "*".repeat(end));
            }
        }
        return masked;
    }

    /** For a name that stands for nothing, or its error. There even a short secret is no model's word. */
    String hiddenInName(String text) {
        return masked(CredentialForms.hiddenIn(text.replace(secret, CredentialForms.HIDDEN)));
    }

    /** For the cause of a refusal, which may quote any part of a request. It goes by form, so that it confirms no guess at the start of the secret. */
    String hiddenInRefusal(String text) {
        return CredentialForms.hiddenIn(CREDENTIALS_START
                .matcher(secret.length() < SHORTEST_SOUGHT ? text : text.replace(secret, CredentialForms.HIDDEN))
                .replaceAll(CredentialForms.HIDDEN));
    }

    private Questions masked(Questions asked) {
        return Cbor.read(masked(new String(Cbor.write(asked), ISO_8859_1)).getBytes(ISO_8859_1), Questions.class);
    }

    Packed masked(Packed result) {
        if (result.plainSize() > MOST_UNPACKED_BYTES) {
            return result;
        }
        String bytes = new String(unpacked(result), ISO_8859_1);
        String masked = masked(bytes);
        return masked.equals(bytes) ? result : Packed.of(masked.getBytes(ISO_8859_1));
    }

    private void requireNoneIn(String name, byte[] file) {
        if (areIn(file)) {
            throw new ModelException(name, "not submitted: " + CAUSE);
        }
    }

    /** Without its zeros, UTF-16 reads as ASCII. */
    boolean areIn(byte[] file) {
        return Stream.of(file, gunzippedStart(file))
                .map(bytes -> new String(bytes, ISO_8859_1).replace("\0", ""))
                .anyMatch(text -> own.stream().anyMatch(text::contains) || CredentialForms.occurIn(text));
    }

    private static byte[] gunzippedStart(byte[] file) {
        ByteArrayOutputStream start = new ByteArrayOutputStream();
        try (InputStream content = new GZIPInputStream(new ByteArrayInputStream(file))) {
            ByteStreams.limit(content, MOST_UNPACKED_BYTES).transferTo(start);
        } catch (IOException _) {
            // It is no gzip file, or only as far as it was read.
        }
        return start.toByteArray();
    }

    /** Returns nothing if a part is left out, or malformed. */
    private static Optional<Sources> unpacked(PackedSources sources) {
        try {
            return Optional.of(sources.unpack());
        } catch (ModelException _) {
            return Optional.empty();
        }
    }

    /** What cannot be unpacked here cannot be read by anyone else. */
    private static byte[] unpacked(Packed part) {
        try {
            return part.unpack();
        } catch (RuntimeException _) {
            return new byte[0];
        }
    }
}
