package org.reachline.cli.exit;

import static java.util.Comparator.comparingInt;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.CredentialForms;

/**
 * Keeps a secret that was chosen by hand out of the errors about a command line. It has no form to be known by. So an argument that
 * was of no use is repeated only if it looks like something else: an option, a file's name, a job's id or a short word.
 */
public final class MisplacedSecrets {
    private static final int SHORTEST_SUSPECT = 12;
    private static final Pattern HARMLESS = Pattern.compile(
            "--?[a-z][a-z-]*|.*\\.(?i:tnces|pnml|xml|jsonl?|gz|aut|dot|tsv|parquet|zip)|\\p{XDigit}{1,21}");
    private static final Pattern OPTION_NAME = Pattern.compile("^--[a-z-]+=");

    /** The command's arguments, each without a leading {@code --option=}. */
    private final List<String> values;

    public MisplacedSecrets(List<String> arguments) {
        values = arguments.stream()
                .map(argument -> OPTION_NAME.matcher(argument).replaceFirst(""))
                .sorted(comparingInt(String::length).reversed())
                .toList();
    }

    /** For a message that says of an argument that it was not understood, or names nothing. A folder that exists is still named. */
    public String unusedHiddenIn(String message) {
        String shown = message;
        for (String value : values) {
            String unknown = value.substring(lengthOfExistingFolder(value));
            if (unknown.length() >= SHORTEST_SUSPECT
                    && !HARMLESS.matcher(value).matches()
                    && !new File(value).exists()) {
                // A path is shown without its doubled and trailing slashes.
                shown = shown.replace(unknown, CredentialForms.HIDDEN)
                        .replace(new File(unknown).getPath(), CredentialForms.HIDDEN);
            }
        }
        return shown;
    }

    /** For any message. It hides an argument that is the secret of a connection file which the command or its environment names. */
    String knownHiddenIn(String message) {
        return knownSecrets()
                .filter(values::contains)
                .reduce(message, (shown, secret) -> shown.replace(secret, CredentialForms.HIDDEN));
    }

    /** Whether an argument holds such a secret, and that is too long to be a word which the user means. */
    public boolean holdKnownSecret() {
        return knownSecrets()
                .filter(secret -> secret.length() >= SHORTEST_SUSPECT)
                .anyMatch(secret ->
                        values.stream().anyMatch(value -> value.contains(secret) && !new File(value).exists()));
    }

    private Stream<String> knownSecrets() {
        return Stream.concat(values.stream(), Stream.ofNullable(System.getenv("REACHLINE_CLUSTER")))
                .filter(name -> name.endsWith(".json") && new File(name).isFile())
                .flatMap(name -> secretIn(Path.of(name)).stream());
    }

    private static Optional<String> secretIn(Path file) {
        try {
            // A trace or a result may be far too large to read for this.
            return file.toFile().length() < 1 << 20
                    ? Optional.of(ClusterFile.read(file).credentials().secret())
                    : Optional.empty();
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static int lengthOfExistingFolder(String path) {
        int length = 0;
        for (int slash = path.indexOf('/');
                slash >= 0 && new File(path.substring(0, slash + 1)).isDirectory();
                slash = path.indexOf('/', length)) {
            length = slash + 1;
        }
        return length;
    }
}
