/**
 * Checks the documented promises from outside, through the command line and the HTTP API alone. Clients record what
 * they send and get while a nemesis injects faults, and a separate step judges the record.
 */
package org.reachline.audit;
