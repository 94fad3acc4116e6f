/**
 * What a client sees of a cluster: its connection file, and the service that takes jobs.
 *
 * <p>A job travels through the packages below. {@code node} passes it to the {@code leader}, which records it in
 * {@code jobs}. Then {@code schedule} hands it to a {@code worker} that splits it into tasks, and hands each task to
 * one or more workers. Leader and workers speak the {@code protocol}.
 */
package org.reachline.cluster;
