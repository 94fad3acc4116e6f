package org.reachline.cli;

/** What {@code --help} prints below a command's options: the details that the manual leaves to it. */
final class HelpNotes {
    static final String CHECK = """

            In a folder, a net of any name counts as a model, and a file that cannot be read as an invalid one. \
            What is left out is noted on standard error, but for hidden files.

            --against checks OLD with the same options but for --fail-fast, and with those --set constants that \
            it has. An invalid OLD exits 2.

            If two models would give a trace file the same name, the second gets a number, as in .2.json.

            A job for which no usable node is left ends soon after its --time-limit without counterexamples.""";

    static final String QUERY = """

            A formula that speaks only of markings is counted from the graphs that a check or query has kept. \
            Graphs that are missing are computed, and kept for the next query. A formula with 'deadlock' or a \
            temporal operator may need a new search of the whole model, unless the check had --keep-graph.

            A job keeps its own --set.""";

    static final String EXPORT = """

            An aut file takes about 50 bytes an edge. The temporary files take about 70 bytes a marking, and the \
            sets of clock values. A file that is not complete has a name that ends in .reachline.partial, and the \
            next export deletes it.

            The writing has what a local check has left of --time-limit, or all of it after a cluster's check, \
            and at least 2 s.

            On a cluster, up to 256 idle threads help with parquet. A node helps one export at a time, and only \
            if the graph needs under half of its free disk.

            --json with -o - is refused, and so is --part into a folder with another graph. \
            A job keeps its own --set.""";

    static final String CLUSTER_UP = """

            A cluster that grows gets as many catalog members as a new one of its size. If a node does not start, \
            the nodes that this command has added are stopped and forgotten, unless they are members. \
            After an interrupt, run it again.""";

    static final String NODE = """

            The warm-up takes about 45 s, and then logs 'Warmed up'. It breaks off when work arrives, and goes on \
            after 5 idle seconds. On one core it first takes --memory from the machine, up to 2 GiB, and keeps it. \
            A catalog member instead sends itself requests that make no job, for about 30 s.""";

    static final String GENERATE_MODEL = """

            Plant, sensors and controllers are separate modules, and durations have tolerances that share no factor.

              Family      Class   Line
              transfer    loose   Stations that jam, with watchdogs and a queue sensor
              fifo        loose   Machines that change tools, behind lanes of mixed parts
              press       loose   Hand-fed presses, with timed arcs on forced transitions
              bonding     loose   Gluing cells, with two windows on one transition
              changeover  loose   A rolling changeover through 40 configurations
              pallets     shared  A loop of tagged pallets
              agv         shared  Guided vehicles under zone control
              rotary      shared  An index table, with 'firing concurrent'
              safety      shared  Cells under one safety relay
              supervisor  shared  Machines under an automaton of up to thousands of places
              plating     shared  A hoist over baths, with 'timing earliest'
              plc         slow    Pneumatic stations under a PLC's scan cycle
              bottling    slow    A filler and packers that count batches
              furnace     slow    Batch furnaces, with times of up to tens of thousands

            Sizes are scaled from lines that were counted with seed 1, from about 1e3 to 1e8 states. That is \
            usually right within a factor of two. With other seeds, with modes, or far beyond 1e8, it can be off \
            by a factor of ten or more. With --modes, one unit is slower in each further mode, and --states is \
            their sum.""";

    static final String GENERATE_NIGHT = """

              yesterday/main.tnces   The model that the night starts from
              r001/main.tnces, ...   The revisions, at most 999, each a full copy
              r001/only-loose.tnces  Only its lines of one class: loose, shared or slow
              manifest.json          Each line's family, class, configurations and size;
                                     each revision's owner, parent, edit and changed lines

            --plant lines has 26 lines of all families but plating and changeover. With a standby mode, nine \
            degraded modes and four run-out modes, that makes 40 configurations. The nth largest line has about \
            1/(n*n) of the states of the largest, and the seed decides which family gets which rank. \
            Rotary tables fire singly. About 120 properties all hold yesterday.

            Each of 120 engineers edits one line, and a few submit most revisions. An edit changes a time, adds a \
            transition, rewires a sensor, renames, comments, reverts, or forgets a guard or a connection. \
            One in ten changes a property. One in twenty edits to a module is to the library that all lines share. \
            A few rebuild a small line with a hundred times the states, up to twice the size of the largest.

            --plant modes has a battery-module line that builds five products, each in seven or eight modes, with \
            faults and operators at any time. Switches within a product keep the whole line, and a changeover \
            keeps two counters. Its 40 properties all hold yesterday. --largest picks the nearest size:

              Largest mode  All modes  Stations
              3.6e3         2.4e4      2, with only two products and 28 properties
              1.2e5         1.2e6      2
              1.2e7         1.1e8      3
              1.4e9         1.2e10     4

            Here the seed draws only the revisions. A third change a time, a third the logic, and about one in \
            seven a property. The rest rename, comment, make a mistake, enlarge a counter, or are invalid.""";

    private HelpNotes() {}
}
