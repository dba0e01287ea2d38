// Curlew Dispatch: dispatchers create jobs, drivers race to accept them, and both see each change at once.
//
// A driver's token has the role `driver` and the driver's id as its subject. A dispatcher's token has
// the role `dispatcher`. A customer's token has the role `customer` and the subject `job:ID`.
// Every export of this file is part of the deployed application.

export {
  deleteOldJobs,
  exportDrivers,
  exportJobs,
  seedDrivers,
  seedJobs,
  seedZones,
  setRetention,
} from "./admin";
export { announce, channel } from "./announcements";
export { listLiveJobs, listZoneDrivers, listZones } from "./board";
export { listBoardJobs, listCities, listCityZones } from "./cities";
export { getDriver, updateLocation } from "./drivers";
export { acceptJob, completeJob, createJob, expireJob, getJob, listDriverJobs, listOpenJobs } from "./jobs";
export * from "./presence";
export { archive, driver, seeds, zone, zoneList } from "./rooms";
export { countUnassignedExpiredJobs, zoneSummaries } from "./summaries";
export { drivers, jobs, zones } from "./tables";
export { trackJob } from "./tracking";
