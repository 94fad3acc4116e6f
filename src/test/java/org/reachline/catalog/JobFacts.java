package org.reachline.catalog;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.leftover.LocalPagedTable;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.raft.StoredCopy;

/** Names what a catalog holds: each job by its id, and each of its endings by the id and a fingerprint. */
final class JobFacts {
    private JobFacts() {}

    static String ofEnding(String job, byte[] endRecord) {
        return job + "@" + Table.fingerprint(endRecord);
    }

    /** Returns the jobs, and the endings that are shown as their own. */
    static Set<String> shownBy(Catalog.Lead lead) {
        return in(fingerprints(lead), List.of("end/"));
    }

    static Set<String> heldBy(Catalog.Lead lead) {
        return in(fingerprints(lead), List.of("end/", "other-end/"));
    }

    /** Reads all copies in a node's folder. A running node may move one meanwhile, and it is then left out. */
    static Set<String> onDisk(Path folder) {
        Set<String> facts = new HashSet<>();
        CatalogFolder files = new CatalogFolder(folder);
        try {
            for (Copy copy : Iterables.concat(files.current(), files.shelved())) {
                try {
                    Table table = StoredCopy.read(copy, GroupId.NONE).table();
                    facts.addAll(in(withoutDamagedJobs(table), List.of("end/", "other-end/")));
                } catch (IOException _) {
                    // It is empty, or has just changed.
                }
            }
        } catch (IOException _) {
            // Likewise.
        }
        return facts;
    }

    /** Leaves out the jobs of which a record or a part of the files cannot be read. */
    private static Map<String, Long> withoutDamagedJobs(Table table) throws IOException {
        PagedTable values = new LocalPagedTable(table);
        Set<String> damaged = new HashSet<>();
        for (String key : table.sizes("").keySet()) {
            if (values.readIfWhole(key).isEmpty()) {
                damaged.add(nameIn(key));
            }
        }
        for (String key : table.sizes("job/").keySet()) {
            String record = new String(values.readIfWhole(key).orElse(new byte[0]), StandardCharsets.ISO_8859_1);
            if (damaged.stream().anyMatch(record::contains)) {
                damaged.add(nameIn(key));
            }
        }
        return Maps.filterKeys(table.fingerprints(""), key -> !damaged.contains(nameIn(key)));
    }

    private static String nameIn(String key) {
        return Splitter.on('/').splitToList(key).get(1);
    }

    private static Map<String, Long> fingerprints(Catalog.Lead lead) {
        return Maps.transformValues(lead.scan(""), Table::fingerprint);
    }

    private static Set<String> in(Map<String, Long> fingerprints, List<String> endings) {
        Set<String> facts = new HashSet<>();
        fingerprints.forEach((key, fingerprint) -> {
            List<String> names = Splitter.on('/').splitToList(key);
            if (key.startsWith("job/")) {
                facts.add(names.get(1));
            } else if (endings.stream().anyMatch(key::startsWith)) {
                facts.add(names.get(1) + "@" + fingerprint);
            }
        });
        return facts;
    }
}
