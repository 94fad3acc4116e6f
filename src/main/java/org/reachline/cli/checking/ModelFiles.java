package org.reachline.cli.checking;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.reachline.check.report.Printable;
import org.reachline.check.report.Wording;
import org.reachline.cli.option.ConstantValues;
import org.reachline.model.language.ControllerUse;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.OldModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.JobBudget;

/**
 * Turns a command's arguments into the models to check. A folder stands for the model files below it, in the order of
 * their paths. Library files are left out: those in a folder that neither declare nor need a configuration, and those that another of
 * the files imports and that are no model on their own. A folder's function blocks are left out if a model uses them, or a
 * library or a system's project holds them. An imported one is only left out if models check all of it.
 */
public final class ModelFiles {
    private record Candidate(Path file, boolean inFolder) {}

    private record Inspection(
            boolean library, boolean lacksConfiguration, List<Path> imports, List<ControllerUse> controllers) {
        static final Inspection NONE = new Inspection(false, false, List.of(), List.of());
    }

    private ModelFiles() {}

    /** Says on {@code err} what it leaves out. */
    public static List<Path> of(List<Path> arguments, ConstantValues constants, List<Path> libraries, PrintWriter err)
            throws IOException {
        List<Candidate> candidates = new ArrayList<>();
        List<Path> leftOut = new ArrayList<>();
        for (Path argument : arguments) {
            if (Files.isDirectory(argument)) {
                ModelFolder folder = new ModelFolder(argument);
                List<Path> files = folder.models();
                checkArgument(!files.isEmpty(), "%s holds no .tnces, .pnml or IEC 61499 file", argument);
                Set<Path> types = folder.blockTypes(libraries);
                files.stream().filter(types::contains).forEach(leftOut::add);
                files.stream()
                        .filter(file -> !types.contains(file))
                        .forEach(file -> candidates.add(new Candidate(file, true)));
                note(err, folder.brokenLinks(), "broken link");
                note(err, folder.repeatedFolders(), "repeated folder");
                note(err, folder.otherFiles(), "other file");
            } else {
                candidates.add(new Candidate(argument, false));
            }
        }
        List<Inspection> inspections =
                candidates.size() != 1 || candidates.getFirst().inFolder()
                        ? inspect(candidates, libraries)
                        : List.of(Inspection.NONE);
        // Only a file that is itself checked can stand for its imports, so no fault is lost among files that import
        // each other.
        Set<Path> imported = inspections.stream()
                .flatMap(inspection -> inspection.imports().stream())
                .collect(Collectors.toSet());
        Set<Path> covered = new HashSet<>();
        for (int index = 0; index < candidates.size(); index++) {
            if (!inspections.get(index).library()
                    && !imported.contains(absolute(candidates.get(index).file()))) {
                covered.addAll(inspections.get(index).imports());
            }
        }
        covered.removeAll(partlyChecked(inspections));
        List<Path> models = new ArrayList<>();
        Set<Path> fragments = new LinkedHashSet<>();
        Set<Path> read = new HashSet<>();
        for (int index = 0; index < candidates.size(); index++) {
            Path file = candidates.get(index).file();
            boolean isType = candidates.get(index).inFolder() && ModelFolder.isBlock(file);
            if (inspections.get(index).library()
                    || (covered.contains(absolute(file)) && (isType || !isModel(file, constants, libraries)))) {
                leftOut.add(file);
            } else {
                models.add(file);
                if (inspections.get(index).lacksConfiguration()) {
                    fragments.add(file);
                } else {
                    read.addAll(inspections.get(index).imports());
                }
            }
        }
        // A file without a configuration is checked with any model that imports it, by whatever path.
        Set<Path> reallyRead = fragments.isEmpty()
                ? Set.of()
                : read.stream().map(ModelFiles::real).collect(Collectors.toSet());
        fragments.removeIf(file -> !reallyRead.contains(real(file)));
        models.removeAll(fragments);
        leftOut.addAll(fragments);
        checkArgument(!models.isEmpty(), "there is no model, only library files: %s", some(leftOut));
        note(err, leftOut, "library file");
        return models;
    }

    /** Returns the imported controllers with a part of which no model has an instance. */
    private static Set<Path> partlyChecked(List<Inspection> inspections) {
        List<ControllerUse> uses = inspections.stream()
                .flatMap(inspection -> inspection.controllers().stream())
                .toList();
        SetMultimap<Path, String> unchecked = HashMultimap.create();
        uses.forEach(use -> unchecked.putAll(absolute(Path.of(use.file())), use.parts()));
        inspections.stream()
                .filter(inspection -> !inspection.lacksConfiguration())
                .flatMap(inspection -> inspection.controllers().stream())
                .forEach(use -> unchecked.get(absolute(Path.of(use.file()))).removeAll(use.checked()));
        return unchecked.keySet();
    }

    private static void note(PrintWriter err, List<Path> leftOut, String noun) {
        if (!leftOut.isEmpty()) {
            err.println(Printable.line(
                    "reachline: left out " + Wording.count(leftOut.size(), noun) + ": " + some(leftOut)));
        }
    }

    private static String some(List<Path> files) {
        return Wording.some(files.stream().map(Path::toString).toList());
    }

    private static List<Inspection> inspect(List<Candidate> candidates, List<Path> libraries) {
        Interner<Path> paths = Interners.newStrongInterner();
        try (ExecutorService readers = ThreadPools.queueing("sort-", ModelsAtOnce.onAllCores())) {
            List<CompletableFuture<Inspection>> inspections = candidates.stream()
                    .map(candidate ->
                            CompletableFuture.supplyAsync(() -> inspect(candidate, libraries, paths), readers))
                    .toList();
            return inspections.stream().map(CompletableFuture::join).toList();
        }
    }

    private static Inspection inspect(Candidate candidate, List<Path> libraries, Interner<Path> paths) {
        // A pipe can be read only once.
        if (!Files.isRegularFile(candidate.file())) {
            return Inspection.NONE;
        }
        List<Path> imports = new ArrayList<>();
        try {
            if (ModelReader.looksLikeNet(candidate.file())) {
                return Inspection.NONE;
            }
            Sources sources = Sources.collectUpToFault(candidate.file(), libraries);
            sources.files().keySet().stream()
                    .filter(name -> !name.equals(sources.main()))
                    .forEach(name -> imports.add(paths.intern(absolute(Path.of(name)))));
            boolean lacksConfiguration = candidate.inFolder() && ModelReader.lacksConfiguration(sources);
            return new Inspection(
                    lacksConfiguration && ModelReader.isLibrary(sources),
                    lacksConfiguration,
                    imports,
                    ControllerUse.allOf(sources));
        } catch (ModelException | IOException | OutOfMemoryError _) {
            // It counts as a model, and its result says what is wrong.
            return new Inspection(false, false, imports, List.of());
        }
    }

    /** A file that only the command's constants make invalid is still a model, and gets a result that says so. */
    private static boolean isModel(Path file, ConstantValues constants, List<Path> libraries) {
        return isValid(() -> Sources.collect(file, libraries))
                || (!constants.values().isEmpty()
                        && isValid(() -> {
                            Sources model = Sources.collect(file, libraries);
                            return OldModel.withKnownConstants(model, constants.values());
                        }));
    }

    private static boolean isValid(Supplier<Sources> sources) {
        try {
            var _ = new JobBudget().call(() -> ModelReader.read(sources.get()));
            return true;
        } catch (ModelException _) {
            return false;
        } catch (OutOfMemoryError | NoVerdictException _) {
            // Its own result will tell.
            return true;
        }
    }

    private static Path real(Path file) {
        try {
            return file.toRealPath();
        } catch (IOException _) {
            return file;
        }
    }

    /** Resolves links to folders, but not those to files, whose imports depend on where the link is. */
    private static Path absolute(Path file) {
        Path absolute = file.toAbsolutePath();
        try {
            return requireNonNull(absolute.getParent()).toRealPath().resolve(absolute.getFileName());
        } catch (IOException _) {
            return absolute;
        }
    }
}
