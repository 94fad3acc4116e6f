package org.reachline.model.language.iec.files;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.reachline.model.language.iec.st.StLexer;

/**
 * What the names of types and global constants mean in one file, as in 4diac. A name is taken as it stands, or else in the file's
 * own package, or else through its imports, or else in the standard library. It never means a namesake of another package.
 *
 * @param own the file's package in upper case, or ""
 * @param imports in upper case
 */
public record NameScope(String own, List<String> imports) {
    /** The packages that 4diac imports into every file. */
    private static final Pattern STANDARD = Pattern.compile("IEC61131::\\w+|IEC61499::(EVENTS(::TIMERS)?|NET|SYSTEM)"
            + "|ECLIPSE4DIAC::(CONVERT|CORE|IO|RECONFIGURATION|RTEVENTS|UTILS(::SIGNALS|::TIMING)?)");

    /** The ways from a name to what it means, the best first. */
    private enum Way {
        DIRECT,
        OWN_PACKAGE,
        IMPORTED,
        STANDARD,
        NONE
    }

    /** Takes the root of a file. */
    public static NameScope of(XmlNode root) {
        return new NameScope(
                StLexer.upper(root.first("CompilerInfo")
                        .map(info -> info.get("packageName"))
                        .orElse("")),
                root.within("CompilerInfo", "Import").stream()
                        .map(line -> StLexer.upper(line.get("declaration")))
                        .toList());
    }

    /** Returns the full name of something that the file declares, in upper case. */
    public String qualify(String name) {
        return (own.isEmpty() ? "" : own + "::") + StLexer.upper(name);
    }

    public boolean isStandard() {
        return STANDARD.matcher(own).matches();
    }

    public boolean mayMean(String written, String fullName) {
        return way(StLexer.upper(written), fullName) != Way.NONE;
    }

    /** Whether a name that no file defines may be one of the standard library. */
    public boolean mayBeStandard(String written) {
        String name = StLexer.upper(written);
        return name.contains("::")
                ? isInStandardPackage(name)
                : importsOf(name).stream().allMatch(NameScope::isInStandardPackage);
    }

    /** Takes a name in upper case, and returns its full forms by the imports that name its first part. */
    public List<String> importsOf(String name) {
        String first = name.replaceFirst("::.*", "");
        return imports.stream()
                .filter(line -> line.endsWith("::" + first))
                .map(line -> line + name.substring(first.length()))
                .toList();
    }

    /** Returns the packages and groups that are imported whole, but for those of the standard library. */
    public List<String> importedWhole() {
        return imports.stream()
                .filter(line -> line.endsWith("::*") && !isInStandardPackage(line))
                .map(line -> line.substring(0, line.length() - "::*".length()))
                .toList();
    }

    /** Returns the candidates that a name reaches in the best way. Their full names differ if two imports reach them. */
    public <T> List<T> meant(String written, Collection<T> candidates, Function<T, String> fullName) {
        Function<T, Way> ways = fullName.andThen(full -> way(StLexer.upper(written), full));
        Way best = candidates.stream().map(ways).min(Way::compareTo).orElse(Way.NONE);
        return candidates.stream()
                .filter(candidate -> best != Way.NONE && ways.apply(candidate) == best)
                .toList();
    }

    private Way way(String name, String fullName) {
        if (fullName.equals(name)) {
            return Way.DIRECT;
        } else if (!fullName.endsWith("::" + name)) {
            return Way.NONE;
        }
        String outer = fullName.substring(0, fullName.length() - name.length() - 2);
        if (outer.equals(own)) {
            return Way.OWN_PACKAGE;
        } else if (imports.contains(outer + "::*") || imports.contains(outer + "::" + name.replaceFirst("::.*", ""))) {
            return Way.IMPORTED;
        }
        return STANDARD.matcher(outer).matches() && mayBeStandard(name) ? Way.STANDARD : Way.NONE;
    }

    private static boolean isInStandardPackage(String fullName) {
        return STANDARD.matcher(fullName.substring(0, fullName.lastIndexOf("::")))
                .matches();
    }
}
