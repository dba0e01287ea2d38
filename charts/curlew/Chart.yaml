apiVersion: v2
name: curlew
description: A Curlew cluster, with gateways and a continuous backup
type: application
version: 0.5.0
appVersion: 0.5.0
