/** The cluster's HTTP face: the API, its client, and the page that shows a night. */
package org.reachline.cluster.web;
